package io.ringstream.controller.protocol;

import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;

/** The requests by which nodes find out that the controller's disks lack part of its history. */
public final class WitnessMessages {
  private WitnessMessages() {}

  /** Asks any node what it has seen of the controller's history. Its network thread answers. */
  public record AskWitness() implements RpcRequest<Testimony> {}

  /**
   * What a node has seen of the controller's history.
   *
   * @param metadataVersion that of its copy, which may be newer than its mark
   * @param isFromThisRun a controller gave this process the mark, so it is from no older disk
   * @param yields the node has trust-disk = despite-loss, and forgets a history that was overruled
   */
  public record Testimony(
      HistoryMark mark, long metadataVersion, boolean isFromThisRun, boolean yields) {
    public static final Testimony NONE = new Testimony(HistoryMark.NONE, 0, false, false);
  }

  /** Asks a member of the controller that has no leader which nodes have seen more than its log. */
  public record AskWhoKnowsMore() implements RpcRequest<WitnessesAhead> {}

  public record WitnessesAhead(List<Integer> nodes) {}

  /** Asks the active controller for its newest mark. It needs the second feature level. */
  public record ReadMark() implements RpcRequest<HistoryMark> {}

  /** Is refused if the controller lacks a client's mark. It needs the second feature level. */
  public record CheckMark(HistoryMark mark, String token) implements RpcRequest<RpcRequest.Done> {}
}
