package io.ringstream.controller.protocol;

import io.ringstream.api.Watch;
import io.ringstream.controller.protocol.ControllerMessages.Change;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;
import io.ringstream.watch.LinkLookup;
import io.ringstream.watch.StoredAlert;
import io.ringstream.watch.WatchLists;
import io.ringstream.watch.Webhook;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The requests about watches that the active controller serves. Each is idempotent. */
public final class WatchMessages {
  private WatchMessages() {}

  /** Without a {@code secret}, a webhook keeps its own, or gets a new one if its URL is new. */
  public record PutWatch(
      String id,
      WatchLists lists,
      @Nullable String url,
      @Nullable String authorization,
      @Nullable String secret,
      Watch.@Nullable Format format,
      @Nullable String owner,
      Author author)
      implements Change<Watch.Saved> {
    public PutWatch with(WatchLists next) {
      return new PutWatch(id, next, url, authorization, secret, format, owner, author);
    }

    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** {@code abandonsAlerts} skips the last check of a watch that holds up a job. */
  public record DeleteWatch(String id, boolean abandonsAlerts, Author author)
      implements Change<Watches> {}

  public record ListWatches() implements RpcRequest<Watches> {}

  public record Watches(List<Watch> watches) {}

  public record GetWatch(String id, long maxBytes) implements RpcRequest<Definition> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** It lacks the lists if their {@code bytes} on the heap are more than the request allowed. */
  public record Definition(
      long bytes, @Nullable WatchLists lists, @Nullable Webhook webhook, String owner) {}

  public record SetPrefixes(List<String> prefixes, Author author) implements Change<Prefixes> {}

  public record GetPrefixes() implements RpcRequest<Prefixes> {}

  public record Prefixes(List<String> prefixes) {}

  /** A page of alerts, whose links are to be read at that extent. */
  public record StoredAlerts(
      List<StoredAlert> alerts,
      long oldest,
      long newest,
      LinkLookup.Extent extent,
      Map<String, String> forestsByWatch) {}

  public record ReadAlerts(long after, int limit) implements RpcRequest<StoredAlerts> {
    @Override
    public boolean bulk() {
      return true;
    }
  }
}
