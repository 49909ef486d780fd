package io.ringstream.harness.recorder;

import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;

/**
 * An endless series of jobs of every kind, each of which touches a few links from all over the
 * history. Each is to be given once the one before it is done.
 */
public final class Routine {
  private static final int FIRST_SENSOR = 4;
  private static final int SENSORS = 30;

  private int steps;
  private int cuts;

  /** A tagging, a mute, a cut and the lifting of the mute, and then the same again. */
  public Instruction next() {
    return next(seenBy(cuts).and(Rule.tagged(Tag.VPN)));
  }

  private Instruction next(Rule tagged) {
    int round = steps / 4;
    Instruction mute = Instruction.mute("mute-" + round, seenBy(round + 1).and(Rule.unheld()));
    return switch (steps++ % 4) {
      case 0 -> Instruction.tagging("hold-" + round, Tag.LEGAL_HOLD, tagged);
      case 1 -> mute;
      case 2 -> nextCut();
      default -> mute.lifting();
    };
  }

  /** Like {@link #next()}, but a tagging picks about twelve times as many links. */
  public Instruction nextDense() {
    return next(seenBy(cuts).or(seenBy(cuts + 2)).and(Rule.tagged(Tag.VPN).negate()));
  }

  /**
   * A cut builds its forest from the shards. So it also shows whether they still hold every link,
   * which answers from the old forest cannot.
   */
  public Instruction nextCut() {
    int number = cuts++;
    return Instruction.cut("cut-" + number, seenBy(number).and(Rule.unheld()));
  }

  private static Rule seenBy(int turn) {
    return Rule.seenBy(FIRST_SENSOR + turn % SENSORS);
  }
}
