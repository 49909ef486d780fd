package io.ringstream.service;

import io.ringstream.api.GraphExport;
import io.ringstream.api.NewLinks;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The exports of all groups, and the feed of links that goes on from each. */
public interface Exports {
  /** Completes once the controller has the order. The same order again changes nothing. */
  CompletableFuture<GraphExport.Listing> start(
      String id, String to, @Nullable String view, GraphExport.Format format, Author author);

  CompletableFuture<GraphExport.Listing> list();

  /** Also cancels a running one. Its files stay in the store. */
  CompletableFuture<GraphExport.Listing> delete(String id, Author author);

  CompletableFuture<NewLinks> linksAfter(
      @Nullable String view, String cursor, int limit, String token, ReplyMemory memory);
}
