package io.ringstream.controller.protocol;

import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;

/**
 * Tells a node that the active controller cannot hear those others, so that it tries them itself.
 * The network's thread replies at once, so with an empty list this is that try.
 */
public record CheckNodes(List<Integer> nodes) implements RpcRequest<RpcRequest.Done> {
  public static final CheckNodes NONE = new CheckNodes(List.of());
}
