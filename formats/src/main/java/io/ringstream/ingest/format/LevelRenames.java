package io.ringstream.ingest.format;

import io.ringstream.api.Realm;
import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.table.Field;
import io.ringstream.ingest.format.table.NameCell;
import java.util.ArrayList;
import java.util.List;

/** Says what logs and tables now call an entity that was named under an earlier feature level. */
public final class LevelRenames {
  private static final String HOST = "host:";

  private LevelRenames() {}

  /**
   * Returns the further names or patterns, before any assets apply. The old name may stay in use.
   * Local accounts of level 3 and the prefixes that titles give are not among them.
   */
  public static List<String> newNames(String name, int fromLevel, Realm.Table realms) {
    var names = new ArrayList<String>(0);
    if (fromLevel < Naming.COMPLETING_LEVEL) {
      names.addAll(inCell(name));
    }
    if (fromLevel < Naming.FOURTH_LEVEL) {
      names.addAll(name.startsWith(HOST) ? accountOf(name, realms) : onMachines(name, realms));
    }
    names.remove(name);
    return names;
  }

  private static List<String> inCell(String name) {
    try {
      return NameCell.names(Field.SRC, name, _ -> {});
    } catch (BadRecordException _) {
      return List.of();
    }
  }

  /** Windows' logs gave host:pc1.corp.example for the account PC1$ of that realm. */
  private static List<String> accountOf(String host, Realm.Table realms) {
    int dot = host.indexOf('.');
    Realm realm = dot < 0 ? null : realms.realms().get(host.substring(dot + 1));
    return realm == null || host.contains("*")
        ? List.of()
        : List.of("account:" + host.substring(HOST.length(), dot) + "$@" + realm.name());
  }

  /** A local account had only its machine's short name. */
  private static List<String> onMachines(String account, Realm.Table realms) {
    String realm = AccountNames.realmOf(account);
    boolean mayBeMachine =
        !realm.isEmpty()
            && !realm.contains(".")
            && !account.contains("*")
            && !account.contains("$@")
            && EntityNameNormalizer.host(realm) == null
            && realms.realms().values().stream().noneMatch(it -> it.name().equals(realm));
    return mayBeMachine
        ? List.of(account + (realm.length() == RealmNames.NETBIOS_CHARS ? "*" : ".*"))
        : List.of();
  }
}
