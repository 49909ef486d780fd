package io.ringstream.controller.protocol;

import io.ringstream.controller.protocol.ControllerMessages.Change;
import io.ringstream.metadata.StoredRealm;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;
import java.util.List;
import java.util.Map;

/** The requests about the realm table that the active controller serves. Each is idempotent. */
public final class RealmMessages {
  private RealmMessages() {}

  /** Asks for the names of a batch's new realms, before the batch is saved. */
  public record ReserveRealms(long reservation, List<String> realms)
      implements RpcRequest<StoredRealms> {}

  /** Says that the batch of the token {@code sender} has been saved. */
  public record ClaimRealms(long reservation, String sender) implements RpcRequest<StoredRealms> {}

  /** Says that the batch has surely not been saved. */
  public record ReleaseRealms(long reservation) implements RpcRequest<StoredRealms> {}

  public record SetRealm(String realm, String name, Author author)
      implements Change<StoredRealms> {}

  public record RemoveRealm(String realm, Author author) implements Change<StoredRealms> {}

  public record ListRealms() implements RpcRequest<StoredRealms> {}

  /** The table as it is in that version of the metadata. */
  public record StoredRealms(long metadataVersion, Map<String, StoredRealm> realms) {}
}
