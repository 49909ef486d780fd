package io.ringstream.admin.restore;

import io.ringstream.admin.backup.BlockingCalls;
import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.PredicateText;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.api.View;
import io.ringstream.metadata.LearnedSettings;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Gives a cluster the settings of a backup. It never replaces one of the cluster's own, which may
 * be newer, so it can be run again at any point. Each method returns whether it left nothing out,
 * and throws a {@code CONFLICT} if an admin must act first.
 *
 * @param backup the id under which the audit log has the restore's beginning
 * @param notes is told what an admin should know
 */
public record SettingsRestore(
    RestoreTarget cluster, String backup, Backup point, boolean resumes, Consumer<String> notes) {

  private static final long POLL_MILLIS = 200;

  /**
   * Mutes cost nothing before the links, and the forest may not fit without them.
   *
   * @param keepsOwnHolds otherwise a hold that differs from the backup's stops the restore
   * @param stopping is told just before that happens
   */
  public boolean beforeLinks(boolean keepsOwnHolds, Consumer<String> stopping) {
    RestoreHistory history = history();
    boolean complete =
        new HoldRestore(cluster, history, keepsOwnHolds, notes, stopping).run(backup, point);
    requireNoOtherMutes();
    restoreIngestFiles();
    restoreRealms();
    for (Backup.Mute mute : point.mutes()) {
      if (history.hasRestoredAndLifted(mute)) {
        notes.accept("The mute " + mute.id() + " has been lifted since. It is not set again.");
      } else {
        restore(mute);
      }
    }
    return complete;
  }

  /** Creates the views and the watches, and waits until the views are built. */
  public boolean afterLinks(Map<String, View.Definition> views, WatchRestore watches) {
    RestoreHistory history = history();
    List<String> inForce = mutesInForce();
    if (!point.mutes().stream()
        .allMatch(mute -> inForce.contains(mute.id()) || history.hasRestoredAndLifted(mute))) {
      notes.accept(
          "The links are restored, but the groups differ without those mutes, so no watch is set. Order mutes with the same ids in their place, and run this again with --resume.");
      return false;
    }
    boolean complete = true;
    List<String> own = cluster.views().stream().map(View::id).toList();
    for (Map.Entry<String, View.Definition> view : views.entrySet()) {
      if (history.hasDeletedView(view.getKey())) {
        notes.accept(
            "The view " + view.getKey() + " has been deleted since. It is not created again.");
      } else if (own.contains(view.getKey())) {
        // This changes nothing, but is refused if the view differs.
        complete &= createView(view.getKey(), view.getValue().ownedBy(null));
      } else {
        complete &= createView(view.getKey(), view.getValue());
      }
    }
    complete &= watches.run(cluster, history, notes);
    for (View view : awaitViews(views.keySet())) {
      if (view.state() != View.State.READY && views.containsKey(view.id())) {
        String state = view.state() == View.State.FAILED ? "has failed" : "is held up";
        notes.accept("The view %s %s. %s".formatted(view.id(), state, view.reason()));
        complete = false;
      } else if (views.containsKey(view.id())
          && view.refreshSeconds() == null
          && PredicateText.usesNow(view.where())) {
        notes.accept(
            "The view %s has a new now, since the backup lacks the old one. If it is to cover the same links, create it again with a fixed time."
                .formatted(view.id()));
        complete = false;
      }
    }
    return complete;
  }

  /** A view that gives a reason may be waiting for an admin, and must not hold up backups. */
  private List<View> awaitViews(Set<String> ids) {
    List<View> all = cluster.views();
    while (all.stream()
        .anyMatch(
            it ->
                ids.contains(it.id())
                    && it.state() == View.State.BUILDING
                    && it.reason() == null)) {
      BlockingCalls.sleep(POLL_MILLIS);
      all = cluster.views();
    }
    return all;
  }

  RestoreHistory history() {
    return RestoreHistory.read(cluster, backup, resumes);
  }

  /** A restore of another backup may have broken off before its first link, and left its mutes. */
  private void requireNoOtherMutes() {
    List<String> own = point.mutes().stream().map(Backup.Mute::id).toList();
    for (Job mute : latestMutes()) {
      if (isOrWillBeInForce(mute) && !own.contains(mute.id())) {
        throw conflict(
            "This cluster has the mute " + mute.id() + ", which the backup lacks: lift it first.");
      }
    }
  }

  private List<String> mutesInForce() {
    return latestMutes().stream()
        .filter(job -> (job.kind() == Job.Kind.MUTE) == (job.state() == Job.State.DONE))
        .map(Job::id)
        .toList();
  }

  private Collection<Job> latestMutes() {
    var latest = new LinkedHashMap<String, Job>();
    cluster.mutes().forEach(job -> latest.put(job.id(), job));
    return latest.values();
  }

  private static boolean isOrWillBeInForce(Job job) {
    return job.kind() == Job.Kind.UNMUTE
        ? job.state() != Job.State.DONE
        : job.state() != Job.State.CANCELLED && job.state() != Job.State.FAILED;
  }

  /** An earlier release allowed more predicates. One of those must not keep the links out. */
  private void restore(Backup.Mute mute) {
    Job ended;
    try {
      ended = cluster.mute(mute);
    } catch (Refusal refusal) {
      if (refusal.code() == Code.CONFLICT) {
        throw conflict(
            "The mute %s cannot be restored, so use a new cluster. %s"
                .formatted(mute.id(), refusal.detail()));
      } else if (refusal.code() != Code.INVALID_PREDICATE) {
        throw refusal;
      }
      boolean isReplaced = mutesInForce().contains(mute.id());
      notes.accept(
          "The mute %s is %s. It was %s. %s"
              .formatted(
                  mute.id(),
                  isReplaced ? "the one that you ordered in its place" : "left out",
                  mute.where(),
                  refusal.detail()));
      return;
    }
    if (ended.state() != Job.State.DONE) {
      throw conflict("The mute " + mute.id() + " did not take effect: use a new cluster.");
    }
  }

  private void restoreIngestFiles() {
    point
        .mappings()
        .forEach(
            (name, text) ->
                restoreFile(
                    "mapping " + name,
                    text,
                    cluster.mapping(name),
                    () -> cluster.setMapping(name, text)));
    String assets = point.assets();
    if (!assets.isEmpty()) {
      restoreFile("list of assets", assets, cluster.assets(), () -> cluster.setAssets(assets));
    }
  }

  private void restoreFile(String what, String text, Optional<String> own, Runnable store) {
    if (own.isEmpty()) {
      store.run();
    } else if (!own.get().equals(text)) {
      notes.accept("This cluster's " + what + " differs from the backup's, and stays.");
    }
  }

  /**
   * With the same names, new logons meet the restored ones. Those that no admin had set come with
   * the safeguards.
   */
  private void restoreRealms() {
    Map<String, String> claimed = LearnedSettings.claimedRealmsOf(point);
    if (!claimed.isEmpty() && !LearnedSettings.areIn(point)) {
      notes.accept(
          "The backup does not say which realms an admin had named. If you had, run \"ringstream realm set\" again for those among these: "
              + String.join(", ", claimed.keySet())
              + ".");
    }
    Map<String, Realm> own = cluster.realms().realms();
    point
        .realms()
        .forEach(
            (realm, name) -> {
              Realm known = own.get(realm);
              if (known == null && !claimed.containsKey(realm)) {
                setRealm(realm, name);
              } else if (known != null && !known.name().equals(name)) {
                notes.accept(
                    "This cluster calls the realm %s %s, and the backup calls it %s. This cluster's name stays."
                        .formatted(realm, known.name(), name));
              }
            });
  }

  private void setRealm(String realm, String name) {
    try {
      cluster.setRealm(realm, name);
    } catch (Refusal refusal) {
      if (refusal.code() != Code.CONFLICT) {
        throw refusal;
      }
      throw conflict("The realm %s cannot be restored. %s".formatted(realm, refusal.detail()));
    }
  }

  private boolean createView(String id, View.Definition definition) {
    try {
      cluster.createView(id, definition);
      return true;
    } catch (Refusal refusal) {
      if (refusal.code() != Code.CONFLICT && refusal.code() != Code.INVALID_PREDICATE) {
        throw refusal;
      }
      notes.accept(
          "The view %s is left out. It was %s. %s"
              .formatted(id, definition.where(), refusal.detail()));
      return false;
    }
  }

  private static Refusal conflict(String sentence) {
    return new Refusal(Code.CONFLICT, sentence);
  }
}
