package io.ringstream.controller.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * Says which active controller committed which rounds. Two histories that agree on who committed a
 * round agree on everything up to that round.
 *
 * @param tenures the newest {@link #MAX_TENURES}, oldest first
 * @param vouches how many tenures, forgotten ones too, began with trust-disk = despite-loss
 */
public record ControllerHistory(List<Tenure> tenures, int vouches) {
  /** The founding round, and all rounds of releases before 0.3, belong to the tenure 0. */
  public static final ControllerHistory FOUNDING =
      new ControllerHistory(List.of(new Tenure(0, 1, false)), 0);

  static final int MAX_TENURES = 4096;

  /**
   * The rounds of one active controller, which last until the next tenure begins.
   *
   * @param id drawn at random
   */
  public record Tenure(long id, long firstRound, boolean vouched) {}

  public ControllerHistory with(Tenure next) {
    return new ControllerHistory(
        Stream.concat(tenures.stream(), Stream.of(next))
            .skip(Math.max(0, tenures.size() + 1 - MAX_TENURES))
            .toList(),
        vouches + (next.vouched() ? 1 : 0));
  }

  /** Whether that past round is of that tenure. One that is too old to look up passes. */
  boolean attributes(long round, long tenure) {
    return tenures.reversed().stream()
        .filter(known -> known.firstRound() <= round)
        .findFirst()
        .map(known -> known.id() == tenure)
        .orElse(true);
  }
}
