package io.ringstream.control;

import io.ringstream.api.Roll;
import io.ringstream.control.ControlMessages.Admit;
import io.ringstream.control.ControlMessages.AskRoll;
import io.ringstream.control.ControlMessages.Drain;
import io.ringstream.control.ControlMessages.Remove;
import io.ringstream.service.Cluster;
import java.util.concurrent.CompletableFuture;

/** Puts changes of membership to control. Any thread may call. */
public record MemberDesk(ControlClient control) implements Cluster.Nodes {
  private static final long PATIENCE_MILLIS = 3_000;

  @Override
  public CompletableFuture<Roll> roll() {
    return control.call(new AskRoll(), PATIENCE_MILLIS);
  }

  @Override
  public CompletableFuture<Roll> admit(int node, String by) {
    return control.call(new Admit(node, by), PATIENCE_MILLIS);
  }

  @Override
  public CompletableFuture<Roll> drain(int node, String by) {
    return control.call(new Drain(node, by), PATIENCE_MILLIS);
  }

  @Override
  public CompletableFuture<Roll> remove(int node, String by) {
    return control.call(new Remove(node, by), PATIENCE_MILLIS);
  }
}
