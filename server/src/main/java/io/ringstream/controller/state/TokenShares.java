package io.ringstream.controller.state;

import io.ringstream.api.Policy;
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

  /** The links of each token, which fade only with cuts. They are compared with aging's quotas. */
  private final Map<String, Long> sent = new HashMap<>();

  /**
   * The part of the last room that was once in use beyond all that the counted links could need.
   */
  private double othersBytes;

  private long halvedMillis;
  private long generation;

  TokenShares(LongSupplier clock) {
    this.clock = clock;
  }

  /** Adds what a shard has taken from each token. */
  public void note(Map<String, DiskCredit> more) {
    more.forEach((token, some) -> taken.merge(token, some, DiskCredit::plus));
    more.forEach((token, some) -> sent.merge(token, some.links(), Long::sum));
  }

  /** Lets old counts fade: with time while there is plenty of room, and otherwise with each cut. */
  public void age(DiskRoom room, ClusterMetadata metadata) {
    long serving = metadata.forests().serving().id();
    long now = clock.getAsLong();
    Optional<DiskRoom.LastRoom> last = room.lastRoom();
    othersBytes =
        last.map(
                it ->
                    Math.min(
                        it.usedBytes(), Math.max(othersBytes, it.usedBytes() - mostBytesIn(it))))
            .orElse(0.0);
    if (serving != generation) {
      sent.replaceAll((_, links) -> links / 2);
      sent.values().removeIf(links -> links == 0);
    }
    if (serving != generation || (now - halvedMillis >= HALF_LIFE_MILLIS && last.isEmpty())) {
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
    double scale =
        Math.clamp((room.usedBytes() - othersBytes) / Math.max(1, mostBytesIn(room)), 0, 1);
    double share = Math.max(room.leftBytes(), NEGLIGIBLE * room.bytes());
    return sensors.stream()
        .filter(
            name -> scale * room.mostBytesOf(taken.getOrDefault(name, DiskCredit.NONE)) >= share)
        .filter(name -> !isWithinItsQuota(name, metadata))
        .toList();
  }

  private double mostBytesIn(DiskRoom.LastRoom room) {
    return taken.values().stream().mapToDouble(room::mostBytesOf).sum();
  }

  /** Aging refuses such a token if its stored links turn out to be well over that quota. */
  private boolean isWithinItsQuota(String token, ClusterMetadata metadata) {
    return metadata.retention().policies().values().stream()
        .anyMatch(
            stored ->
                stored.policy() instanceof Policy.Aging aging
                    && sent.getOrDefault(token, 0L) <= aging.quotaOf(token));
  }
}
