package io.ringstream.admin.restore;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The cluster that {@link SettingsRestore} fills, from inside a node or over HTTP. Each call
 * blocks, is idempotent, and throws the cluster's refusal.
 */
public interface RestoreTarget {
  /** The first entries above that number. */
  List<AuditEntry> audit(long after);

  Holds holds();

  void setHold(String id, String keep);

  /** With their unmutes, oldest first. */
  List<Job> mutes();

  /** Returns once the mute's job has ended. */
  Job mute(Backup.Mute mute);

  Optional<String> mapping(String name);

  void setMapping(String name, String text);

  Optional<String> assets();

  void setAssets(String csv);

  Realm.Table realms();

  void setRealm(String realm, String name);

  List<View> views();

  void createView(String id, View.Definition view);

  List<String> webhookPrefixes();

  void setWebhookPrefixes(List<String> prefixes);

  Optional<Watch.Definition> watch(String id);

  void setWatch(String id, Watch.Definition watch);

  /** Empty if the cluster says that there is no such thing. */
  static <T> Optional<T> ifFound(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (Refusal refusal) {
      if (refusal.code() != Code.NOT_FOUND) {
        throw refusal;
      }
      return Optional.empty();
    }
  }
}
