package io.ringstream.metadata;

import com.google.common.collect.Sets;
import io.ringstream.api.Code;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.model.DomainIds;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides which realm has which name. No two realms have the same one, unless {@link DomainIds}
 * takes them for one domain, and only an admin changes a name that a saved link may have.
 *
 * <p>A batch needs its names before it is saved, but a batch that is refused must not keep them. So
 * a gateway first reserves them, and then claims or releases them.
 *
 * @param realms by whole realm
 */
public record RealmTable(Map<String, StoredRealm> realms) {
  /** A gateway that dies never ends its reservation. Beyond this many, the name stays for good. */
  static final int MAX_RESERVATIONS = 16;

  /** Adds each new realm while there is room, under its first label if no other realm has that. */
  public RealmTable reserve(long reservation, List<String> wanted) {
    var next = new RealmTable(new TreeMap<>(realms));
    for (String realm : wanted) {
      StoredRealm known = next.realms.get(realm);
      if (known == null && next.realms.size() < Realm.MAX_COUNT_FOR_LOGONS) {
        String label = Realm.firstLabel(realm);
        Set<String> keys = Sets.union(realms.keySet(), Set.copyOf(wanted));
        boolean isFree =
            !DomainIds.isOfWholeRealm(realm)
                && next.holdersOf(label)
                    .allMatch(other -> DomainIds.mayShareName(realm, other, keys));
        var reserved = new Realm(isFree ? label : realm, Realm.State.RESERVED);
        next.realms.put(realm, new StoredRealm(reserved, List.of(reservation)));
      } else if (known != null && known.realm().state() == Realm.State.RESERVED) {
        List<Long> all =
            Stream.concat(known.reservations().stream(), Stream.of(reservation))
                .distinct()
                .toList();
        next.realms.put(
            realm,
            all.size() > MAX_RESERVATIONS ? claimed(known) : new StoredRealm(known.realm(), all));
      }
    }
    return next;
  }

  public RealmTable claim(long reservation) {
    var next = new TreeMap<>(realms);
    next.replaceAll(
        (_, known) -> known.reservations().contains(reservation) ? claimed(known) : known);
    return new RealmTable(next);
  }

  /** Removes the realms that only this reservation kept. */
  public RealmTable release(long reservation) {
    var next = new TreeMap<String, StoredRealm>();
    realms.forEach(
        (realm, known) -> {
          List<Long> others =
              known.reservations().stream().filter(id -> id != reservation).toList();
          if (!others.isEmpty() || known.realm().state() != Realm.State.RESERVED) {
            next.put(realm, new StoredRealm(known.realm(), others));
          }
        });
    return new RealmTable(next);
  }

  public RealmTable set(String realm, String name) {
    requireFree(realm, name);
    if (!realms.containsKey(realm)) {
      requireRoomIn(realms);
    }
    var next = new TreeMap<>(realms);
    next.put(realm, StoredRealm.settled(name, Realm.State.SET));
    return new RealmTable(next);
  }

  private void requireFree(String realm, String name) {
    Optional<String> other =
        holdersOf(name)
            .filter(
                holder ->
                    !holder.equals(realm) && DomainIds.isKey(holder) == DomainIds.isKey(realm))
            .findFirst();
    if (other.isPresent()) {
      throw new Refusal(
          Code.CONFLICT,
          "The realm %s has the name %s. Give it another first, as with \"ringstream realm set %1$s %1$s\"."
              .formatted(other.get(), name));
    }
  }

  private static void requireRoomIn(Map<String, StoredRealm> table) {
    if (table.size() >= Realm.MAX_COUNT) {
      throw new Refusal(
          Code.CONFLICT, "There are " + Realm.MAX_COUNT + " realms already: remove one.");
    }
  }

  /** Adds those of a backup's claimed realms that are missing. It refuses a name that is taken. */
  RealmTable withClaimed(Map<String, String> names) {
    var next = new TreeMap<>(realms);
    names.forEach(
        (realm, name) -> {
          if (!realms.containsKey(realm)) {
            requireFree(realm, name);
            requireRoomIn(next);
            next.put(realm, StoredRealm.settled(name, Realm.State.CLAIMED));
          }
        });
    return new RealmTable(next);
  }

  public RealmTable remove(String realm) {
    var next = new TreeMap<>(realms);
    next.remove(realm);
    return new RealmTable(next);
  }

  private Stream<String> holdersOf(String name) {
    return realms.entrySet().stream()
        .filter(entry -> entry.getValue().realm().name().equals(name))
        .map(Map.Entry::getKey);
  }

  private static StoredRealm claimed(StoredRealm reserved) {
    return StoredRealm.settled(reserved.realm().name(), Realm.State.CLAIMED);
  }
}
