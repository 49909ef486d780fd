package io.ringstream.controller.state;

import io.ringstream.api.Token;
import io.ringstream.controller.protocol.DiskCredit;
import io.ringstream.metadata.ClusterMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Keeps one token from taking the disks' {@linkplain DiskRoom.LastRoom last room} from the others.
 * A sensor's token is refused while it has taken as much of that room as is left. So one flood gets
 * half of it, and two get a third each.
 *
 * <p>The counts are only in memory. After a change of the active controller, a flood gets half of
 * what is left then.
 */
public final class TokenShares {
  /** While there is plenty of room, only the links that may still be under way count. */
  private static final long HALF_LIFE_MILLIS = 10_000;

  /** Whoever has taken less than this part of the last room goes on until the disk is full. */
  private static final double NEGLIGIBLE = 1.0 / 16;

  private final LongSupplier clock;
  private final Map<String, DiskCredit> taken = new HashMap<>();
  private long halvedMillis;
  private long generation;

  TokenShares(LongSupplier clock) {
    this.clock = clock;
  }

  /** Adds what a shard has taken from each token. */
  public void note(Map<String, DiskCredit> more) {
    more.forEach((token, some) -> taken.merge(token, some, DiskCredit::plus));
  }

  /** Lets old counts fade: with time while there is plenty of room, and otherwise with each cut. */
  public void age(DiskRoom room, ClusterMetadata metadata) {
    long serving = metadata.forests().serving().id();
    long now = clock.getAsLong();
    if (serving != generation
        || (now - halvedMillis >= HALF_LIFE_MILLIS && room.lastRoom().isEmpty())) {
      generation = serving;
      halvedMillis = now;
      taken.replaceAll((_, all) -> new DiskCredit(all.bytes() / 2, all.links() / 2));
      taken.values().removeIf(DiskCredit.NONE::equals);
    }
  }

  /** The tokens that have had their share of that room. An admin's never has. */
  public List<String> spent(Optional<DiskRoom.LastRoom> lastRoom, ClusterMetadata metadata) {
    if (lastRoom.isEmpty()) {
      return List.of();
    }
    DiskRoom.LastRoom room = lastRoom.get();
    List<String> sensors =
        metadata.access().tokens().tokens().stream()
            .filter(token -> token.role() == Token.Role.SENSOR)
            .map(Token::name)
            .toList();
    if (sensors.size() < 2 && sensors.containsAll(taken.keySet())) {
      return List.of();
    }
    // What a link may take is far more than most do, so the estimates only share out what is used.
    double estimated = taken.values().stream().mapToDouble(room::mostBytesOf).sum();
    double scale = Math.min(1, (room.bytes() - room.leftBytes()) / Math.max(1, estimated));
    double share = Math.max(room.leftBytes(), NEGLIGIBLE * room.bytes());
    return sensors.stream()
        .filter(
            name -> scale * room.mostBytesOf(taken.getOrDefault(name, DiskCredit.NONE)) >= share)
        .toList();
  }
}
