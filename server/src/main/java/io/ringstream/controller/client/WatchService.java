package io.ringstream.controller.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Alert;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Watch;
import io.ringstream.controller.protocol.WatchMessages.DeleteWatch;
import io.ringstream.controller.protocol.WatchMessages.GetPrefixes;
import io.ringstream.controller.protocol.WatchMessages.GetWatch;
import io.ringstream.controller.protocol.WatchMessages.ListWatches;
import io.ringstream.controller.protocol.WatchMessages.Prefixes;
import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.controller.protocol.WatchMessages.ReadAlerts;
import io.ringstream.controller.protocol.WatchMessages.SetPrefixes;
import io.ringstream.controller.protocol.WatchMessages.Watches;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.ReplyMemory;
import io.ringstream.watch.AlertPaths;
import io.ringstream.watch.FollowedNames;
import io.ringstream.watch.GroupRule;
import io.ringstream.watch.LinkLookup;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.WatchLists;
import io.ringstream.watch.Webhook;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests about watches to the controller. Any thread may call.
 *
 * @param background sorts long lists of names
 */
public record WatchService(
    ControllerClient controller, LinkLookup links, AlertPaths paths, EventLoop background)
    implements ClusterApi.Watches {
  private static final long TIMEOUT_MILLIS = 3_500;
  private static final long BYTES_PER_EXPIRY = 112;
  private static final long BYTES_PER_PAIR = 200;

  @Override
  public CompletableFuture<Watch.Saved> put(String id, Watch.Definition watch, Author author) {
    return background.submit(
        () -> {
          WatchLists lists = pack(watch).following(watch.follows());
          if (lists.bytes() > Watch.MAX_BYTES) {
            throw new Refusal(Code.TOO_LARGE, "The names of one watch may have 12 MiB in all.");
          }
          return controller.call(
              new PutWatch(
                  id,
                  lists,
                  watch.webhook(),
                  watch.authorization(),
                  watch.secret(),
                  watch.format(),
                  watch.owner(),
                  author),
              TIMEOUT_MILLIS);
        });
  }

  @Override
  public CompletableFuture<Watch.Definition> definition(String id, ReplyMemory memory) {
    return read(id, memory, 0);
  }

  /** The first reply says how much to reserve, and so does a later one if the watch has grown. */
  private CompletableFuture<Watch.Definition> read(
      String id, ReplyMemory memory, long reservedBytes) {
    return controller
        .call(new GetWatch(id, reservedBytes), TIMEOUT_MILLIS)
        .thenCompose(
            stored -> {
              if (stored.lists() != null) {
                if (stored.lists().expiresMillis() != null) {
                  memory.add(stored.bytes() + BYTES_PER_EXPIRY * stored.lists().names());
                }
                if (stored.lists().followed() != null) {
                  FollowedNames followed = stored.lists().followed();
                  memory.add(followed.bytes() + BYTES_PER_PAIR * followed.pairs().size());
                }
                return completedFuture(unpack(stored.lists(), stored.webhook(), stored.owner()));
              }
              memory.add(stored.bytes() - reservedBytes);
              return read(id, memory, stored.bytes());
            });
  }

  @Override
  public CompletableFuture<List<Watch>> list() {
    return controller.call(new ListWatches(), TIMEOUT_MILLIS).thenApply(Watches::watches);
  }

  @Override
  public CompletableFuture<List<Watch>> delete(String id, boolean abandonsAlerts, Author author) {
    return controller
        .call(new DeleteWatch(id, abandonsAlerts, author), TIMEOUT_MILLIS)
        .thenApply(Watches::watches);
  }

  @Override
  public CompletableFuture<Alert.Page> alerts(long after, int limit, boolean withPaths) {
    return controller
        .call(new ReadAlerts(after, limit), TIMEOUT_MILLIS)
        .thenCompose(
            page ->
                links
                    .show(page.extent(), page.alerts())
                    .thenCompose(
                        alerts ->
                            withPaths
                                ? paths.forPage(alerts, page.forestsByWatch())
                                : completedFuture(alerts))
                    .thenApply(alerts -> new Alert.Page(alerts, page.oldest(), page.newest())));
  }

  @Override
  public CompletableFuture<List<String>> prefixes() {
    return controller.call(new GetPrefixes(), TIMEOUT_MILLIS).thenApply(Prefixes::prefixes);
  }

  @Override
  public CompletableFuture<List<String>> setPrefixes(List<String> prefixes, Author author) {
    return controller
        .call(new SetPrefixes(prefixes, author), TIMEOUT_MILLIS)
        .thenApply(Prefixes::prefixes);
  }

  private static WatchLists pack(Watch.Definition watch) {
    if (watch.minSize() != null) {
      return WatchLists.onGroups(new GroupRule(null, 0, watch.minSize()), watch.view());
    } else if (watch.groupOf() != null) {
      int seconds = Objects.requireNonNullElse(watch.everySeconds(), Watch.DEFAULT_EVERY_SECONDS);
      return WatchLists.onGroups(new GroupRule(watch.groupOf(), seconds, 0), watch.view());
    }
    List<String> b = watch.b();
    PackedNameList a = PackedNameList.of(watch.a());
    return new WatchLists(
        a,
        b == null ? null : PackedNameList.of(b),
        watch.view(),
        watch.eachNeighbor()
            ? Objects.requireNonNullElse(watch.maxAlerts(), Watch.DEFAULT_MAX_ALERTS)
            : null,
        watch.expires().isEmpty()
            ? null
            : a.toList().stream()
                .map(watch.expires()::get)
                .mapToLong(time -> time == null ? WatchLists.NEVER : time.toEpochMilli())
                .toArray());
  }

  private static Watch.Definition unpack(WatchLists lists, @Nullable Webhook hook, String owner) {
    PackedNameList b = lists.b();
    GroupRule rule = lists.groups();
    var expires = new LinkedHashMap<String, Instant>();
    for (int name = 0; name < lists.a().size(); name++) {
      if (lists.expiry(name) != WatchLists.NEVER) {
        expires.put(lists.a().get(name), Instant.ofEpochMilli(lists.expiry(name)));
      }
    }
    return new Watch.Definition(
        rule == null ? lists.a().toList() : List.of(),
        b == null ? null : b.toList(),
        hook == null ? null : hook.url(),
        hook == null ? null : hook.authorization(),
        hook == null ? null : hook.secret(),
        lists.view(),
        lists.eachNeighbor(),
        lists.maxAlerts(),
        expires,
        hook == null ? null : hook.format(),
        owner,
        lists.followed() == null ? Map.of() : lists.followed().byOrigin(),
        rule == null ? null : rule.groupOf(),
        rule == null || rule.isBySize() ? null : rule.everySeconds(),
        rule != null && rule.isBySize() ? rule.minSize() : null);
  }
}
