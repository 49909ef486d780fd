package io.ringstream.watch;

import io.ringstream.api.Watch;
import java.time.Instant;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One watch as the controller replicates it.
 *
 * @param revision changes whenever the watch does, because findings are indexes into its lists
 * @param alerted a bit for each name in list {@code a}: it has alerted, and has not been seen to
 *     stop matching
 * @param lastAlert the number of its newest alert, or 0
 * @param delivered its webhook is owed no alert with this number or a lower one
 */
public record StoredWatch(
    String id,
    long revision,
    WatchLists lists,
    @Nullable Webhook webhook,
    String setBy,
    long setAtMillis,
    long[] alerted,
    long lastAlert,
    long delivered) {

  public Watch summary(@Nullable String webhookError) {
    PackedNameList b = lists.b();
    return new Watch(
        id,
        lists.a().size(),
        b == null ? null : b.size(),
        alertedNames().cardinality(),
        lastAlert,
        webhook == null ? null : new Watch.Delivery(webhook.origin(), owesAlerts(), webhookError),
        setBy,
        Instant.ofEpochMilli(setAtMillis));
  }

  boolean owesAlerts() {
    return webhook != null && lastAlert > delivered;
  }

  BitSet alertedNames() {
    return BitSet.valueOf(alerted);
  }

  /** Which names of {@code next} have alerted under this watch. Both lists are sorted. */
  BitSet alertedAmong(PackedNameList next) {
    var kept = new BitSet();
    int at = 0;
    for (int index : alertedNames().stream().toArray()) {
      String name = lists.a().get(index);
      while (at < next.size() && next.get(at).compareTo(name) < 0) {
        at++;
      }
      kept.set(at, at < next.size() && next.get(at).equals(name));
    }
    return kept;
  }

  /** Those findings about an earlier revision, as far as their names are still in the lists. */
  WatchLogRecord.Matched adopt(WatchLogRecord.Matched found, WatchLists earlier) {
    IntStream.Builder names = IntStream.builder();
    IntStream.Builder targets = IntStream.builder();
    for (int i = 0; i < found.a().length; i++) {
      int name = lists.a().indexOf(earlier.a().get(found.a()[i]));
      int target =
          lists.b() == null || earlier.b() == null
              ? -1
              : lists.b().indexOf(earlier.b().get(found.b()[i]));
      if (name >= 0 && (target >= 0 || lists.b() == null)) {
        names.add(name);
        targets.add(target);
      }
    }
    return new WatchLogRecord.Matched(
        id,
        revision,
        names.build().toArray(),
        targets.build().toArray(),
        found.watermark(),
        found.atMillis());
  }

  /** This watch, with those names free to alert again. */
  StoredWatch rearmed(BitSet names) {
    BitSet left = alertedNames();
    left.andNot(names);
    return withProgress(left.toLongArray(), lastAlert, delivered);
  }

  StoredWatch withProgress(long[] names, long last, long deliveredThrough) {
    return new StoredWatch(
        id, revision, lists, webhook, setBy, setAtMillis, names, last, deliveredThrough);
  }
}
