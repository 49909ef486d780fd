package io.ringstream.cli.admin;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Watch;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import io.ringstream.platform.codec.StoredFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The watches in a backup, with their webhooks' secrets. Alerts are not among them: a restored
 * cluster has watermarks of its own, and raises an alert anew for each name that matches.
 */
@StoredFormat
record WatchBackup(List<String> prefixes, Map<String, Watch.Definition> watches) {
  static final WatchBackup EMPTY = new WatchBackup(List.of(), Map.of());

  static WatchBackup of(Ringstream cluster) {
    var watches = new TreeMap<String, Watch.Definition>();
    for (Watch watch : cluster.watches().list()) {
      try {
        watches.put(watch.id(), cluster.backups().watch(watch.id()));
      } catch (Refusal refusal) {
        // Somebody may have removed it since it was listed.
        if (refusal.code() != Code.NOT_FOUND) {
          throw refusal;
        }
      }
    }
    return new WatchBackup(cluster.watches().webhookPrefixes(), watches);
  }

  void addPrefixesTo(Ringstream cluster) {
    var all = new LinkedHashSet<>(cluster.watches().webhookPrefixes());
    if (all.addAll(prefixes)) {
      cluster.watches().setWebhookPrefixes(List.copyOf(all));
    }
  }

  /**
   * A webhook that an admin has stopped, by withdrawing its prefix, is left out. A watch that the
   * cluster has with other names or another webhook is newer than the backup's, and stays.
   */
  void restore(Ringstream cluster, boolean withWebhooks, Terminal terminal) {
    List<String> allowed = cluster.watches().webhookPrefixes();
    List<String> present = cluster.watches().list().stream().map(Watch::id).toList();
    watches.forEach(
        (id, watch) -> {
          if (present.contains(id) && !isCopy(cluster.backups().watch(id), watch)) {
            terminal.note("This cluster's watch " + id + " differs from the backup's. It stays.");
            return;
          }
          String url = watch.webhook();
          boolean posts =
              withWebhooks && url != null && isUnder(prefixes, url) && isUnder(allowed, url);
          if (withWebhooks && url != null && !posts) {
            terminal.note(
                "The watch " + id + " gets no webhook, because its prefix was withdrawn.");
          }
          cluster.watches().set(id, posts ? watch : watch.withoutWebhook());
        });
  }

  private static boolean isCopy(Watch.Definition own, Watch.Definition watch) {
    return own.equals(watch) || own.equals(watch.withoutWebhook());
  }

  private static boolean isUnder(List<String> prefixes, String url) {
    return prefixes.stream().anyMatch(url::startsWith);
  }
}
