package io.ringstream.metadata;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import io.ringstream.platform.codec.FeatureLevels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Turns the step from one version of the metadata to the next into {@link MetadataChange} records,
 * and back. A new field of the metadata needs a record, and a line in each direction here.
 */
public final class MetadataChanges {
  private final ClusterMetadata before;
  private final ClusterMetadata after;
  private final List<MetadataChange> found = new ArrayList<>();

  private MetadataChanges(ClusterMetadata before, ClusterMetadata after) {
    this.before = before;
    this.after = after;
  }

  /** The records that lead from one to the other. Their versions are not compared. */
  public static List<MetadataChange> between(ClusterMetadata before, ClusterMetadata after) {
    if (before == after) {
      return List.of();
    }
    List<MetadataChange> changes = new MetadataChanges(before, after).compare();
    checkState(
        apply(changes, before).withVersion(after.version()).equals(after),
        "a change to the metadata has no record, and would be lost");
    return changes;
  }

  /** The next version of the metadata, or the same one if there is no change. */
  public static ClusterMetadata apply(List<MetadataChange> changes, ClusterMetadata metadata) {
    if (changes.isEmpty()) {
      return metadata;
    }
    var next = new MetadataBuilder(metadata);
    next.version++;
    changes.forEach(change -> apply(change, next));
    return next.build();
  }

  private static void apply(MetadataChange change, MetadataBuilder next) {
    SignOnState signOn = next.signOn;
    switch (change) {
      case MetadataChange.FeatureLevel it -> next.featureLevel = it.level();
      case MetadataChange.Members it -> {
        next.members = it.members();
        next.draining = it.draining();
        next.removed = it.removed();
      }
      case MetadataChange.SlowNodes it -> next.slow = it.nodes();
      case MetadataChange.BusyNodes it -> next.busy = it.nodes();
      case MetadataChange.StoppingNodes it -> next.stopping = it.nodes();
      case MetadataChange.TimeJumps it -> next.clockJumps = it.jumps();
      case MetadataChange.Certificates it -> next.certificates = it.certificates();
      case MetadataChange.NodeZones it -> next.zones = it.zones();
      case MetadataChange.Routing it -> next.routing = it.routing();
      case MetadataChange.Placement it -> next.place(it.group(), it.placement());
      case MetadataChange.ForestOfView it ->
          next.forests = with(next.forests, it.view(), it.forest());
      case MetadataChange.StagesInMemory it ->
          editGeneration(next, it.generation(), known -> EraChanges.apply(it, known));
      case MetadataChange.RetiredStages it ->
          editGeneration(next, it.generation(), known -> EraChanges.apply(it, known));
      case MetadataChange.ViewDefinition it -> next.views = with(next.views, it.id(), it.view());
      case MetadataChange.LastGeneration it -> next.lastGenerationId = it.id();
      case MetadataChange.Job it -> editJobs(next, jobs -> jobs.put(it.job().number(), it.job()));
      case MetadataChange.JobState it ->
          editJobs(
              next, jobs -> jobs.computeIfPresent(it.number(), (_, job) -> job.in(it.state())));
      case MetadataChange.RetiredJobs it -> {
        next.retiredJobs = it.count();
        editJobs(next, jobs -> it.forgotten().forEach(jobs::remove));
      }
      case MetadataChange.FailedTaggings it -> {
        next.failedTaggings = it.numbers();
        next.retiredFailures = it.retired();
      }
      case MetadataChange.Hold it -> next.holds = with(next.holds, it.id(), it.hold());
      case MetadataChange.KnownTags it -> next.knownTags = it.tags();
      case MetadataChange.Policy it -> next.policies = with(next.policies, it.id(), it.policy());
      case MetadataChange.RealmName it -> next.realms = with(next.realms, it.realm(), it.entry());
      case MetadataChange.IngestFileOfKey it ->
          next.ingestFiles = with(next.ingestFiles, it.key(), it.file());
      case MetadataChange.Exports it -> next.exports = it.all();
      case MetadataChange.Backups it -> next.backups = it.catalog();
      case MetadataChange.Tokens it -> next.accessTokens = it.tokens();
      case MetadataChange.SignOnRegistration it ->
          next.signOn =
              new SignOnState(
                  it.registration(), signOn.sessions(), signOn.shutOut(), signOn.pastNames());
      case MetadataChange.SessionOfSecret it ->
          next.signOn = signOn.withSessions(with(signOn.sessions(), it.sha256(), it.session()));
      case MetadataChange.ShutOutPeople it -> next.signOn = signOn.withShutOut(it.people());
      case MetadataChange.PastName it ->
          next.signOn = signOn.withPastNames(with(signOn.pastNames(), it.key(), it.usedAt()));
      case MetadataChange.UpgradeTime it -> next.upgradedMillis = it.millis();
      case MetadataChange.RestoreState it -> next.restore = it.restore();
      case MetadataChange.MigrationState it -> next.migration = it.migration();
      case MetadataChange.InheritedJobs it -> {
        next.inheritedZones = it.zones();
        next.inheritedJobs = it.count();
      }
    }
  }

  private List<MetadataChange> compare() {
    compareWhole(it -> new MetadataChange.FeatureLevel(it.featureLevel()));
    compareWhole(
        it ->
            new MetadataChange.Members(
                it.membership().members(), it.membership().draining(), it.membership().removed()));
    compareWhole(it -> new MetadataChange.SlowNodes(it.membership().slow()));
    compareWhole(it -> new MetadataChange.BusyNodes(it.membership().busy()));
    compareWhole(it -> new MetadataChange.StoppingNodes(it.membership().stopping()));
    compareWhole(it -> new MetadataChange.TimeJumps(it.clockJumps()));
    compareWhole(it -> new MetadataChange.Certificates(it.membership().certificates()));
    compareWhole(it -> new MetadataChange.NodeZones(it.membership().zones()));
    for (int group : after.placements().groups()) {
      if (group >= before.placements().shards().size()
          || !before.placements().placement(group).equals(after.placements().placement(group))) {
        found.add(new MetadataChange.Placement(group, after.placements().placement(group)));
      }
    }
    compareWhole(it -> new MetadataChange.Routing(it.placements().routing()));
    compareForests();
    compareById(each -> each.forests().views(), MetadataChange.ViewDefinition::new);
    compareWhole(it -> new MetadataChange.LastGeneration(it.forests().lastGenerationId()));
    compareJobs();
    compareWhole(
        it ->
            new MetadataChange.FailedTaggings(
                it.jobs().failedTaggings(), it.jobs().retiredFailures()));
    compareById(each -> each.retention().holds(), MetadataChange.Hold::new);
    compareWhole(it -> new MetadataChange.KnownTags(it.retention().knownTags()));
    compareById(each -> each.retention().policies(), MetadataChange.Policy::new);
    compareById(each -> each.naming().realms(), MetadataChange.RealmName::new);
    compareById(each -> each.naming().ingestFiles(), MetadataChange.IngestFileOfKey::new);
    compareWhole(it -> new MetadataChange.Exports(it.forests().exports()));
    compareWhole(it -> new MetadataChange.Backups(it.backups()));
    compareWhole(it -> new MetadataChange.Tokens(it.access().tokens()));
    compareWhole(it -> new MetadataChange.SignOnRegistration(it.access().signOn().registration()));
    compareById(it -> it.access().signOn().sessions(), MetadataChange.SessionOfSecret::new);
    compareById(it -> it.access().signOn().pastNames(), MetadataChange.PastName::new);
    compareWhole(it -> new MetadataChange.ShutOutPeople(it.access().signOn().shutOut()));
    compareWhole(it -> new MetadataChange.UpgradeTime(it.inheritance().upgradedMillis()));
    compareWhole(
        it ->
            new MetadataChange.InheritedJobs(
                it.inheritance().inheritedZones(), it.inheritance().inheritedJobs()));
    compareWhole(it -> new MetadataChange.RestoreState(it.restore()));
    compareWhole(it -> new MetadataChange.MigrationState(it.inheritance().migration()));
    return found;
  }

  private void compareWhole(Function<ClusterMetadata, MetadataChange> part) {
    MetadataChange wanted = part.apply(after);
    if (!wanted.equals(part.apply(before))) {
      found.add(wanted);
    }
  }

  private <V> void compareById(
      Function<ClusterMetadata, Map<String, V>> part,
      BiFunction<String, @Nullable V, MetadataChange> change) {
    Map<String, V> known = part.apply(before);
    Map<String, V> wanted = part.apply(after);
    for (String id : new TreeSet<>(Sets.union(known.keySet(), wanted.keySet()))) {
      if (!Objects.equals(known.get(id), wanted.get(id))) {
        found.add(change.apply(id, wanted.get(id)));
      }
    }
  }

  /** Eras end every few seconds, and a whole forest names the nodes of every partition. */
  private void compareForests() {
    Map<String, Forest> known = before.forests().byView();
    Map<String, Forest> wanted = after.forests().byView();
    for (String view : new TreeSet<>(Sets.union(known.keySet(), wanted.keySet()))) {
      Forest from = known.get(view);
      Forest to = wanted.get(view);
      if (!Objects.equals(from, to)) {
        Optional<List<MetadataChange>> ofEras =
            from == null || to == null || before.featureLevel() < FeatureLevels.THIRD
                ? Optional.empty()
                : EraChanges.between(from, to);
        found.addAll(ofEras.orElse(List.of(new MetadataChange.ForestOfView(view, to))));
      }
    }
  }

  private static void editGeneration(
      MetadataBuilder next, long id, UnaryOperator<ForestGeneration> edit) {
    var forests = new TreeMap<>(next.forests);
    forests.replaceAll(
        (_, forest) -> forest.generation(id).map(edit).map(forest::with).orElse(forest));
    next.forests = forests;
  }

  /** A job's predicate and holds can take hundreds of kilobytes, so they are logged only once. */
  private void compareJobs() {
    SortedMap<Integer, JobRecord> unmatched = byNumber(before.jobs().all());
    for (JobRecord job : after.jobs().all()) {
      JobRecord known = unmatched.remove(job.number());
      if (known == null || !known.in(job.state()).equals(job)) {
        found.add(new MetadataChange.Job(job));
      } else if (!known.state().equals(job.state())) {
        found.add(new MetadataChange.JobState(job.number(), job.state()));
      }
    }
    if (!unmatched.isEmpty() || before.jobs().retired() != after.jobs().retired()) {
      found.add(
          new MetadataChange.RetiredJobs(after.jobs().retired(), List.copyOf(unmatched.keySet())));
    }
  }

  private static void editJobs(MetadataBuilder next, Consumer<Map<Integer, JobRecord>> edit) {
    SortedMap<Integer, JobRecord> jobs = byNumber(next.jobs);
    edit.accept(jobs);
    next.jobs = List.copyOf(jobs.values());
  }

  private static SortedMap<Integer, JobRecord> byNumber(List<JobRecord> jobs) {
    var byNumber = new TreeMap<Integer, JobRecord>();
    jobs.forEach(job -> byNumber.put(job.number(), job));
    return byNumber;
  }

  private static <V> Map<String, V> with(Map<String, V> known, String id, @Nullable V value) {
    var all = new TreeMap<>(known);
    all.compute(id, (_, _) -> value);
    return all;
  }
}
