package io.ringstream.watch;

import io.ringstream.api.Alert;
import io.ringstream.platform.codec.CborCodec;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that the controller replicates about watches. It is immutable, and changes only by {@link
 * #apply}.
 *
 * @param revision how many times a watch has been set or deleted
 * @param prefixes a webhook's URL must begin with one of these
 * @param upload the parts so far of the lists that are being set
 */
public record WatchState(
    long revision,
    Map<String, StoredWatch> watches,
    List<String> prefixes,
    AlertLog alerts,
    List<byte[]> upload) {
  public static final WatchState EMPTY =
      new WatchState(0, Map.of(), List.of(), AlertLog.EMPTY, List.of());

  public WatchState apply(WatchLogRecord change) {
    return switch (change) {
      case WatchLogRecord.Upload part -> upload(part);
      case WatchLogRecord.Put put -> put(put);
      case WatchLogRecord.Delete delete -> delete(delete.id());
      case WatchLogRecord.SetPrefixes set ->
          new WatchState(revision, watches, set.prefixes(), alerts, upload);
      case WatchLogRecord.Matched matched -> raise(matched);
      case WatchLogRecord.Unmatched unmatched -> clear(unmatched);
      case WatchLogRecord.EndedByJob ended -> clear(ended.names());
      case WatchLogRecord.Delivered delivered -> deliver(delivered.through());
    };
  }

  private WatchState upload(WatchLogRecord.Upload part) {
    var parts = new ArrayList<>(upload.subList(0, part.part()));
    parts.add(part.bytes());
    return new WatchState(revision, watches, prefixes, alerts, parts);
  }

  /** A name that stays in the list keeps its bit, so a daily feed alerts only about what is new. */
  private WatchState put(WatchLogRecord.Put put) {
    var bytes = new ByteArrayOutputStream(upload.stream().mapToInt(part -> part.length).sum());
    upload.forEach(bytes::writeBytes);
    WatchLists lists = CborCodec.decodeStored(bytes.toByteArray(), WatchLists.class);
    StoredWatch old = watches.get(put.id());
    var all = new TreeMap<>(watches);
    all.put(
        put.id(),
        new StoredWatch(
            put.id(),
            revision + 1,
            lists,
            put.webhook(),
            put.by(),
            put.atMillis(),
            old == null ? new long[0] : old.alertedAmong(lists.a()).toLongArray(),
            old == null ? 0 : old.lastAlert(),
            old != null && old.owesAlerts() ? old.delivered() : alerts.newest()));
    return new WatchState(revision + 1, all, prefixes, alerts, List.of());
  }

  private WatchState delete(String id) {
    var all = new TreeMap<>(watches);
    all.remove(id);
    return new WatchState(revision + 1, all, prefixes, alerts, upload);
  }

  private WatchState raise(WatchLogRecord.Matched matched) {
    StoredWatch watch = watches.get(matched.id());
    if (watch == null || watch.revision() != matched.revision()) {
      return this;
    }
    BitSet alerted = watch.alertedNames();
    PackedNameList targets = watch.lists().b();
    var raised = new ArrayList<Alert>();
    for (int i = 0; i < matched.a().length; i++) {
      if (!alerted.get(matched.a()[i])) {
        alerted.set(matched.a()[i]);
        raised.add(
            new Alert(
                alerts.newest() + raised.size() + 1,
                watch.id(),
                watch.lists().a().get(matched.a()[i]),
                targets == null ? null : targets.get(matched.b()[i]),
                matched.watermark(),
                Instant.ofEpochMilli(matched.atMillis())));
      }
    }
    if (raised.isEmpty()) {
      return this;
    }
    long delivered = watch.owesAlerts() ? watch.delivered() : alerts.newest();
    return with(
        watch.withProgress(alerted.toLongArray(), raised.getLast().number(), delivered),
        alerts.plus(raised));
  }

  private WatchState clear(WatchLogRecord.Unmatched unmatched) {
    StoredWatch watch = watches.get(unmatched.id());
    if (watch == null || watch.revision() != unmatched.revision()) {
      return this;
    }
    var names = new BitSet();
    Arrays.stream(unmatched.a()).forEach(names::set);
    return with(watch.rearmed(names), alerts);
  }

  private WatchState clear(Map<String, long[]> ended) {
    var all = new TreeMap<>(watches);
    ended.forEach(
        (id, names) ->
            all.computeIfPresent(id, (_, watch) -> watch.rearmed(BitSet.valueOf(names))));
    return new WatchState(revision, all, prefixes, alerts, upload);
  }

  private WatchState deliver(Map<String, Long> through) {
    var all = new TreeMap<>(watches);
    through.forEach(
        (id, number) ->
            all.computeIfPresent(
                id,
                (_, watch) ->
                    watch.withProgress(
                        watch.alerted(), watch.lastAlert(), Math.max(watch.delivered(), number))));
    return new WatchState(revision, all, prefixes, alerts, upload);
  }

  private WatchState with(StoredWatch watch, AlertLog log) {
    var all = new TreeMap<>(watches);
    all.put(watch.id(), watch);
    return new WatchState(revision, all, prefixes, log, upload);
  }
}
