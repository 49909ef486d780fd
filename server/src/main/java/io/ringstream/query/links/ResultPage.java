package io.ringstream.query.links;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a listing, and where it goes on; null after the last.
 *
 * @param approximate the rows come from only some of the links
 */
record ResultPage<T>(List<T> rows, @Nullable LinkPageCursor next, boolean approximate) {
  ResultPage(List<T> rows, @Nullable LinkPageCursor next) {
    this(rows, next, false);
  }
}
