package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ExportMessages.AdvanceExport;
import io.ringstream.controller.protocol.ExportMessages.DeleteExport;
import io.ringstream.controller.protocol.ExportMessages.ExportList;
import io.ringstream.controller.protocol.ExportMessages.ListExports;
import io.ringstream.controller.protocol.ExportMessages.StartExport;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.StoredExport;
import io.ringstream.service.Author;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Commits and audits the orders of exports. */
final class ExportRequests {
  private static final int MAX_UNFINISHED = 10;

  /** The oldest that has ended makes room for the next. */
  private static final int MAX_LISTED = 50;

  private ExportRequests() {}

  static void serve(LeaderEndpoint endpoint) {
    endpoint.serve(ListExports.class, (active, _) -> active.readMetadata(ExportRequests::list));
    endpoint.serve(
        StartExport.class, (active, ask) -> decide(active, ask.author(), next -> start(next, ask)));
    endpoint.serve(
        DeleteExport.class,
        (active, ask) -> decide(active, ask.author(), next -> delete(next, ask)));
    endpoint.serve(
        AdvanceExport.class,
        (active, ask) -> decide(active, ActiveController.READER, next -> advance(next, ask)));
  }

  /** An order that is repeated after its export has ended looks at the store again. */
  private static void start(NextControllerState pendingState, StartExport ask) {
    ClusterMetadata metadata = pendingState.metadata();
    var all = new ArrayList<>(metadata.forests().exports());
    StoredExport known = all.stream().filter(it -> it.id().equals(ask.id())).findAny().orElse(null);
    if (known != null) {
      if (!known.to().equals(ask.to())
          || !Objects.equals(known.view(), ask.view())
          || known.format() != ask.format()) {
        throw new Refusal(Code.CONFLICT, "Another export has the id " + ask.id() + ".");
      } else if (!known.hasEnded()) {
        return;
      }
      all.remove(known);
    }
    metadata.requireNoUnfinishedRestore();
    if (ask.view() != null && !metadata.forests().views().containsKey(ask.view())) {
      throw Refusal.notFound("view " + ask.view());
    } else if (all.stream().filter(it -> !it.hasEnded()).count() >= MAX_UNFINISHED) {
      throw new Refusal(Code.BACKPRESSURE, MAX_UNFINISHED + " exports are unfinished already.");
    } else if (all.size() >= MAX_LISTED) {
      all.remove(all.stream().filter(StoredExport::hasEnded).findFirst().orElseThrow());
    }
    all.add(
        new StoredExport(
            ask.id(),
            ask.to(),
            ask.view(),
            ask.format(),
            ask.by(),
            StoredExport.Phase.ORDERED,
            0,
            known == null ? null : known.attempt(),
            null));
    pendingState.reviseIfItFits(metadata.withExports(all));
    String what = (ask.view() == null ? "" : "the view " + ask.view() + " ") + "to " + ask.to();
    pendingState.audit().record(ask.by(), "export.ordered", ask.id(), what);
  }

  private static void delete(NextControllerState pendingState, DeleteExport ask) {
    ClusterMetadata metadata = pendingState.metadata();
    List<StoredExport> all = metadata.forests().exports();
    List<StoredExport> left = all.stream().filter(it -> !it.id().equals(ask.id())).toList();
    if (left.size() < all.size()) {
      pendingState.revise(metadata.withExports(left));
      pendingState.audit().record(ask.by(), "export.removed", ask.id(), "");
    }
  }

  private static void advance(NextControllerState pendingState, AdvanceExport ask) {
    if (pendingState.metadata().forests().exports().contains(ask.expected())) {
      pendingState.revise(pendingState.metadata().with(ask.next()));
    }
  }

  private static CompletableFuture<ExportList> decide(
      ActiveController active, Author author, Consumer<NextControllerState> change) {
    return active.decide(author, change, state -> list(state.metadata()));
  }

  private static ExportList list(ClusterMetadata metadata) {
    return new ExportList(metadata.forests().exports());
  }
}
