package io.ringstream.controller.protocol;

import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.ControllerMessages.ShardProgressResponse;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests by which the reports and heartbeats of a large cluster reach the active controller
 * through <i>gatherers</i>. They exist from the third feature level on.
 */
public final class GatherMessages {
  private GatherMessages() {}

  /** A request to a gatherer. Its sender can go round the gatherer by itself. */
  public interface ToGatherer<R> extends RpcRequest<R> {
    /** The node that the sender takes for the active controller. */
    int controller();

    @Override
    default boolean mayRelay() {
      return false;
    }
  }

  /** The controller's reply to one request. */
  public interface Passed<R> {
    /** Null if the sender must ask the controller itself. No failure is passed on. */
    @Nullable R value();
  }

  public record PassReport(int controller, ReportShardProgress report)
      implements ToGatherer<PassedReport> {}

  public record PassedReport(@Nullable ShardProgressResponse value)
      implements Passed<ShardProgressResponse> {
    public static final PassedReport ASK_DIRECTLY = new PassedReport(null);
  }

  public record PassHeartbeat(int controller, Heartbeat beat)
      implements ToGatherer<PassedHeartbeat> {}

  public record PassedHeartbeat(@Nullable HeartbeatResponse value)
      implements Passed<HeartbeatResponse> {
    public static final PassedHeartbeat ASK_DIRECTLY = new PassedHeartbeat(null);
  }

  /** From a gatherer to the controller, which replies after its next round. */
  public record GatheredReports(List<ReportShardProgress> reports)
      implements RpcRequest<ReportReplies> {}

  /**
   * The replies, in the order of the reports.
   *
   * @param heldMillis how long the controller had the request
   * @param nextRoundMillis how long it is at least until the next round
   */
  public record ReportReplies(List<PassedReport> replies, long heldMillis, long nextRoundMillis) {}

  /** From a gatherer to the controller, which holds it until there is news for any of the nodes. */
  public record GatheredHeartbeats(int gatherer, List<Heartbeat> beats)
      implements RpcRequest<HeartbeatReplies> {}

  /** The replies, in the order of the heartbeats. */
  public record HeartbeatReplies(List<PassedHeartbeat> replies) {}
}
