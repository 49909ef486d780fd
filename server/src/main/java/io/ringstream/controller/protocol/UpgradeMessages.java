package io.ringstream.controller.protocol;

import io.ringstream.api.Upgrade;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;
import java.util.List;

/** The requests by which a cluster's feature level is raised. */
public final class UpgradeMessages {
  private UpgradeMessages() {}

  /** Asks any node which release it runs. */
  public record AskRelease() implements RpcRequest<Upgrade.Node> {}

  /** {@code able} are the members that have just said that they can run at that level. */
  public record RaiseFeatureLevel(int level, List<Integer> able, Author author)
      implements ControllerMessages.Change<RpcRequest.Done> {}
}
