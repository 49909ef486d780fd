package io.ringstream.admin.restore;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.watch.LostWebhooks;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sets the watches of a backup. What has become of a watch in this cluster is newer, and stays.
 *
 * @param prefixes those of the old cluster. A webhook outside them had been stopped by an admin.
 */
public record WatchRestore(
    List<String> prefixes,
    Collection<String> ids,
    Function<String, Watch.Definition> definitions,
    boolean withWebhooks) {

  /** These refusals say nothing of the other watches. */
  private static final Set<Code> OF_ONE_WATCH =
      Set.of(Code.CONFLICT, Code.INVALID_REQUEST, Code.TOO_LARGE);

  /** Returns false if a watch, or a webhook that the old cluster posted to, could not be set. */
  boolean run(RestoreTarget cluster, RestoreHistory history, Consumer<String> notes) {
    var allowed = new LinkedHashSet<>(cluster.webhookPrefixes());
    if (withWebhooks
        && allowed.addAll(prefixes.stream().filter(it -> !history.mayHaveWithdrawn(it)).toList())) {
      cluster.setWebhookPrefixes(List.copyOf(allowed));
    }
    boolean all = true;
    List<String> views = cluster.views().stream().map(View::id).toList();
    for (String id : ids) {
      Watch.Definition watch = definitions.apply(id);
      try {
        all &= restore(id, watch, cluster, history, views, allowed, notes);
      } catch (Refusal refusal) {
        if (!OF_ONE_WATCH.contains(refusal.code())) {
          throw refusal;
        }
        notes.accept("The watch %s is left out. %s".formatted(id, refusal.detail()));
        all = false;
      }
    }
    return all;
  }

  private boolean restore(
      String id,
      Watch.Definition watch,
      RestoreTarget cluster,
      RestoreHistory history,
      List<String> views,
      Collection<String> allowed,
      Consumer<String> notes) {
    Watch.Definition own = cluster.watch(id).orElse(null);
    if (watch.owner() == null && own != null && own.owner() != null) {
      // Backups from before 0.3 name no owner, so an earlier try gave the watch one.
      watch = watch.ownedBy(own.owner());
    }
    String url = watch.webhook();
    // Every webhook has a signing key, so without one the backup has only the origin.
    boolean lacksSecrets = url != null && watch.secret() == null;
    if (own == null && history.hasSetWatch(id)) {
      notes.accept("The watch " + id + " has been removed since. It is not set again.");
    } else if (lacksSecrets && own != null && own.webhook() != null) {
      notes.accept("The watch " + id + " has been given a webhook since. It stays.");
    } else if (own != null
        && !own.equals(watch)
        && (!own.equals(watch.withoutWebhook()) || history.hasSetWebhook(id))) {
      notes.accept("This cluster's watch " + id + " differs from the backup's. It stays.");
    } else if (watch.view() != null && !views.contains(watch.view())) {
      notes.accept(
          "The watch %s is left out, because there is no view %s.".formatted(id, watch.view()));
      return false;
    } else if (url == null || !withWebhooks) {
      cluster.setWatch(id, watch.withoutWebhook());
    } else if (lacksSecrets) {
      notes.accept(LostWebhooks.note(id, watch));
      cluster.setWatch(id, watch.withoutWebhook());
      return false;
    } else if (!isUnder(prefixes, url)) {
      notes.accept("The watch " + id + " gets no webhook, because its prefix was withdrawn.");
      cluster.setWatch(id, watch.withoutWebhook());
    } else if (isUnder(allowed, url)) {
      cluster.setWatch(id, watch);
    } else if (!watch.equals(own)) {
      notes.accept(
          "The watch "
              + id
              + " gets no webhook, because this cluster's prefixes were changed and do not allow it. Allow it, and run this again with --resume.");
      cluster.setWatch(id, watch.withoutWebhook());
      return false;
    }
    return true;
  }

  private static boolean isUnder(Collection<String> prefixes, String url) {
    return prefixes.stream().anyMatch(url::startsWith);
  }
}
