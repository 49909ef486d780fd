package io.ringstream.metadata;

import io.ringstream.api.Realm;
import java.util.List;

/**
 * One entry of the realm table.
 *
 * @param reservations the ids of the batches that may be saved with this name, while it is reserved
 */
public record StoredRealm(Realm realm, List<Long> reservations) {
  /** An entry that no refused batch can take away. */
  public static StoredRealm settled(String name, Realm.State state) {
    return new StoredRealm(new Realm(name, state), List.of());
  }
}
