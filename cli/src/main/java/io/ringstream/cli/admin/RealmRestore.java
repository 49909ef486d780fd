package io.ringstream.cli.admin;

import io.ringstream.api.Code;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Realms;
import java.util.Map;

/** Gives a new cluster the realm table of a backup, so that new logons meet the restored ones. */
final class RealmRestore {
  private RealmRestore() {}

  /** Never replaces an entry of the cluster's own, which an admin may have corrected since. */
  static void run(Map<String, String> names, Realms realms, Terminal terminal) {
    Map<String, Realm> own = realms.list().realms();
    names.forEach(
        (realm, name) -> {
          Realm known = own.get(realm);
          if (known == null) {
            set(realms, realm, name);
          } else if (!known.name().equals(name)) {
            terminal.note(
                "This cluster calls the realm %s %s, and the backup calls it %s. This cluster's name stays."
                    .formatted(realm, known.name(), name));
          }
        });
  }

  private static void set(Realms realms, String realm, String name) {
    try {
      realms.set(realm, name);
    } catch (Refusal refusal) {
      if (refusal.code() != Code.CONFLICT) {
        throw refusal;
      }
      throw new Failure("The realm %s cannot be restored. %s".formatted(realm, refusal.detail()));
    }
  }
}
