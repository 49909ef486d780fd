package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the links that arrived after an export.
 *
 * @param watermark if not null, the export and all pages so far give exactly the groups there
 * @param next the cursor of the next page, which may have no links yet
 */
public record NewLinks(
    List<Pair> links,
    @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long watermark,
    String next) {
  public static final int USUAL_LIMIT = 1_000;
  public static final int MAX_LIMIT = 10_000;

  /** A name's key is its group's id while it is alone. A group's id is its smallest key. */
  public record Pair(String src, String dst, String srcKey, String dstKey) {}
}
