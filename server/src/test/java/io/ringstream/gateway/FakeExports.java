package io.ringstream.gateway;

import io.ringstream.api.GraphExport;
import io.ringstream.api.NewLinks;
import io.ringstream.service.Author;
import io.ringstream.service.Exports;
import io.ringstream.service.ReplyMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A cluster with one finished export, after which one link has arrived. */
record FakeExports(Supplier<CompletableFuture<?>> answer) implements Exports {
  private static final GraphExport DONE =
      new GraphExport(
          "52",
          "s3://bucket",
          null,
          GraphExport.Format.CSV,
          GraphExport.State.DONE,
          "admin",
          7L,
          2L,
          "c",
          null);

  @Override
  public CompletableFuture<GraphExport.Listing> start(
      String id, String to, String view, GraphExport.Format format, Author author) {
    return list();
  }

  @Override
  public CompletableFuture<GraphExport.Listing> list() {
    return answer.get().thenApply(_ -> new GraphExport.Listing(List.of(DONE)));
  }

  @Override
  public CompletableFuture<GraphExport.Listing> delete(String id, Author author) {
    return list();
  }

  @Override
  public CompletableFuture<NewLinks> linksAfter(
      String view, String cursor, int limit, String token, ReplyMemory memory) {
    return answer
        .get()
        .thenApply(_ -> new NewLinks(List.of(new NewLinks.Pair("a", "b", "0a", "0b")), null, "d"));
  }
}
