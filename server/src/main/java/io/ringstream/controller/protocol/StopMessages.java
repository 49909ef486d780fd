package io.ringstream.controller.protocol;

import io.ringstream.platform.rpc.RpcRequest;

/** What a node that has been told to stop asks the controller's members. */
public final class StopMessages {
  private StopMessages() {}

  /** The target's network thread answers it. */
  public record AskIfStopping() implements RpcRequest<StopState> {
    @Override
    public boolean mayRelay() {
      return false;
    }
  }

  public record StopState(boolean isStopping) {}
}
