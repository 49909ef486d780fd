package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every entity's group at one watermark, as files in a store. The watermark, the count and the
 * cursor are null until it is done.
 *
 * @param view null for the whole graph
 * @param cursor where the feed of links goes on from the export
 * @param problem why it failed
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record GraphExport(
    String id,
    String to,
    @Nullable String view,
    Format format,
    State state,
    String by,
    @Nullable Long watermark,
    @Nullable Long entities,
    @Nullable String cursor,
    @Nullable String problem) {

  public enum State {
    RUNNING,
    DONE,
    FAILED
  }

  /** CSV is gzipped, and has a header. */
  public enum Format {
    PARQUET,
    CSV
  }

  /** Oldest first. */
  public record Listing(List<GraphExport> exports) {}

  /** The file {@code manifest.json}, which is written last. */
  public record Manifest(long watermark, long entities, String cursor, List<Part> files) {}

  /** {@code path} is relative to the manifest's folder. */
  public record Part(String path, long rows, String sha256) {}
}
