package io.ringstream.controller.protocol;

import io.ringstream.api.Changes;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests that fill and read the feed of changes, from feature level 3 on. */
public final class ChangeMessages {
  private ChangeMessages() {}

  /**
   * Asks a stage's host what the stage did to groups between two ends of rounds. No later request
   * may begin before {@code from}.
   *
   * @param earlier the groups that had changed in the same step before, and that the reply includes
   */
  public record FoldChanges(
      RingEpochId ringEpoch,
      long term,
      int stage,
      long[] from,
      long[] to,
      byte[] earlier,
      int maxRows)
      implements RpcRequest<FoldedChanges> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** {@code groups} is null if the stage had no room to note all that happened. */
  public record FoldedChanges(byte @Nullable [] groups, long omitted) {}

  /** {@code view} is a forest's key in the metadata. */
  public record ReadChanges(String view, long after, int limit) implements RpcRequest<StoredSteps> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /**
   * Some of a forest's steps.
   *
   * @param watermark no later step begins before it
   * @param readAt the watermark at which their links should be read
   */
  public record StoredSteps(
      List<StoredStep> steps, long watermark, long readAt, long metadataVersion) {}

  /** A {@link Changes.Step}, whose {@code groups} are encoded and have no names. */
  public record StoredStep(
      long from, long to, Changes.@Nullable Gap gap, byte[] groups, long omitted) {
    public static StoredStep gap(long from, long to, Changes.Gap why) {
      return new StoredStep(from, to, why, new byte[0], 0);
    }
  }
}
