package io.ringstream.directory;

import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.rpc.RpcRequest;
import org.jspecify.annotations.Nullable;

/** The requests that a node serves for its partitions of the directory. */
public final class DirectoryMessages {
  private static final int BULK_BYTES = 32 * 1024;

  private DirectoryMessages() {}

  /**
   * Looks labels up on a node that has the partitions of all of them. The node declines unless it
   * has the whole range.
   *
   * @param retired what the caller knows, and this node may not know yet
   * @param names whether name records are wanted, and not directory entries
   * @param labels 16 bytes each
   * @param live answers wait for it; otherwise it belongs to a rebuild, and gives way
   * @param timeoutMillis how long the caller waits before it asks another replica
   */
  public record LookUp(
      long generation,
      DirectoryAssignment.Retired retired,
      boolean names,
      StageLookupRange range,
      byte[] labels,
      boolean live,
      long timeoutMillis)
      implements RpcRequest<LookedUp> {
    @Override
    public boolean bulk() {
      return labels.length > BULK_BYTES;
    }
  }

  /**
   * The encoded {@link io.ringstream.forest.LabelLookupResults} or {@link
   * io.ringstream.forest.NameLookupResults}.
   */
  public record LookedUp(byte[] entries) {}

  /**
   * Sent by a replica that lacks a file, to another replica or to the host that exported the stage.
   * A request for the first page may be answered with a merged run that contains the wanted one.
   *
   * @param export the ring epoch whose export or provisional file is wanted, or null for a file
   *     that counts
   */
  public record ReadPages(
      ForestFileId file, @Nullable RingEpochId export, long firstPage, int maxPages)
      implements RpcRequest<Pages> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /**
   * Part of a file.
   *
   * @param length the pages of the whole file
   */
  public record Pages(ForestFileId file, long length, byte[] bytes) {
    /** A length which means that this replica is about to fetch that file itself. */
    static final long NOT_YET = 0;
  }
}
