package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A backup that the nodes write to a store. The watermark and the counts are null until it is done.
 *
 * @param progress from 0 to 1
 * @param bytes of all the files with its links, of which earlier backups may share some
 * @param uploadedBytes of those that it wrote itself
 * @param droppedLinks how many links its shared files still hold that cuts have dropped. It never
 *     restores them.
 * @param problem why it failed, or what it is waiting for
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record StoredBackup(
    String id,
    String to,
    State state,
    String by,
    Instant startedAt,
    @Nullable Instant endedAt,
    double progress,
    @Nullable Long watermark,
    @Nullable Long links,
    @Nullable Long bytes,
    @Nullable Long uploadedBytes,
    @Nullable Long droppedLinks,
    @Nullable String problem) {

  public enum State {
    RUNNING,
    DONE,
    FAILED,
    DELETING
  }

  /** The backups that a cluster has written, oldest first. */
  public record Listing(List<StoredBackup> backups) {}
}
