package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.simulation.EventCounts.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Makes changes as the gateway does, with a fencing token. Some are delivered a second time,
 * seconds later and through any node. Each has an author of its own, so the audit log shows their
 * order.
 */
final class FencedChanges {
  private static final String AUTHOR = "admin-";

  private final World world;
  private final Fleet fleet;
  private final List<Request> requests = new ArrayList<>();

  private static final class Request {
    long sentMicros;
    long endedMicros = Long.MAX_VALUE;
  }

  FencedChanges(World world, Fleet fleet) {
    this.world = world;
    this.fleet = fleet;
  }

  <T> void change(
      String subject,
      BiFunction<ClusterApi, Author, CompletableFuture<T>> change,
      Consumer<T> replied,
      Consumer<Refusal> refused) {
    var request = new Request();
    request.sentMicros = world.nowMicros();
    requests.add(request);
    String name = AUTHOR + (requests.size() - 1);
    Host host = world.oneOf(fleet.hosts());
    fleet.ask(
        host,
        node -> node.fence(subject),
        token -> {
          var author = new Author(name, Token.Role.ADMIN, null, token, null, null);
          if (fleet.isStormy() && world.chance(0.5)) {
            world.after(world.around(5 * SECOND), () -> deliverAgain(author, change));
          }
          fleet.ask(
              host,
              node -> change.apply(node, author),
              ending(request, replied),
              ending(request, refused));
        },
        ending(request, refused));
  }

  /** No change may take effect after one to the same thing that was sent when it had ended. */
  void judge(List<AuditEntry> log) {
    var newestSentMicros = new HashMap<String, Long>();
    for (AuditEntry entry : log) {
      if (entry.by().startsWith(AUTHOR) && !entry.action().startsWith("cut.")) {
        Request request = requests.get(Integer.parseInt(entry.by().substring(AUTHOR.length())));
        assertThat(request.endedMicros)
            .as("the end of the request behind %s, which undid a newer one", entry)
            .isGreaterThanOrEqualTo(
                newestSentMicros.merge(entry.subject(), request.sentMicros, Math::max));
      }
    }
  }

  private <T> void deliverAgain(
      Author author, BiFunction<ClusterApi, Author, CompletableFuture<T>> change) {
    fleet.ask(
        node -> change.apply(node, author),
        _ -> {},
        refusal -> {
          if (refusal.detail().contains("overtaken")) {
            world.happened(Event.LATE_CHANGE_REFUSED, author);
          }
        });
  }

  private <T> Consumer<T> ending(Request request, Consumer<T> listener) {
    return outcome -> {
      request.endedMicros = world.nowMicros();
      listener.accept(outcome);
    };
  }
}
