package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.ConfirmedTime;
import io.ringstream.api.DryRun;
import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.job.TagRights;
import io.ringstream.controller.protocol.ControllerMessages.CancelJob;
import io.ringstream.controller.protocol.ControllerMessages.ConfirmTime;
import io.ringstream.controller.protocol.ControllerMessages.GetJobs;
import io.ringstream.controller.protocol.ControllerMessages.HoldList;
import io.ringstream.controller.protocol.ControllerMessages.Jobs;
import io.ringstream.controller.protocol.ControllerMessages.LiftHold;
import io.ringstream.controller.protocol.ControllerMessages.ListHolds;
import io.ringstream.controller.protocol.ControllerMessages.ListPolicies;
import io.ringstream.controller.protocol.ControllerMessages.Policies;
import io.ringstream.controller.protocol.ControllerMessages.PolicyDecision;
import io.ringstream.controller.protocol.ControllerMessages.ReadUsage;
import io.ringstream.controller.protocol.ControllerMessages.ReadWatermark;
import io.ringstream.controller.protocol.ControllerMessages.RemovePolicy;
import io.ringstream.controller.protocol.ControllerMessages.ReportOverQuota;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.protocol.TagMessages.KnownTagList;
import io.ringstream.controller.protocol.TagMessages.ListKnownTags;
import io.ringstream.controller.protocol.TagMessages.SetKnownTags;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RetentionRule;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.SharedRead;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.predicate.Formula;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates jobs, and submits them to the controller. Any thread may call. */
public final class JobService implements ClusterApi.Jobs {
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long RETRY_MILLIS = 300;

  private final LoopRpc endpoint;
  private final EventLoop compiler;
  private final JobPredicates predicates;
  private final LinkCounter counter;
  private final MetadataCache metadataCache;
  private final ControllerClient controller;
  private final JobArchiveReader archive;
  private final Map<Job.Kind, SharedRead<List<Job>>> listings = new ConcurrentHashMap<>();
  private final ClusterClock calendar;

  /** {@code compiler} is a loop that may be blocked: the first predicate takes a second or so. */
  public JobService(
      LoopRpc endpoint,
      EventLoop compiler,
      MetadataCache metadataCache,
      ControllerClient controller,
      ClusterClock calendar) {
    this.endpoint = endpoint;
    this.compiler = compiler;
    this.predicates = new JobPredicates(compiler, calendar);
    this.counter = new LinkCounter(endpoint, metadataCache, controller, predicates);
    this.metadataCache = metadataCache;
    this.controller = controller;
    this.archive = new JobArchiveReader(metadataCache.archive(), compiler);
    this.calendar = calendar;
  }

  @Override
  public CompletableFuture<Job> place(
      Job.Kind kind, String id, String predicate, @Nullable String tag, Author author) {
    long now = calendar.millis();
    return predicates
        .compileNow(predicate, now, author.name())
        .thenCompose(
            formula ->
                submit(new JobSpec(kind, id, predicate, formula, tag, author.name(), now), author));
  }

  /** Submits a backup's mute, with the {@code now} that its predicate had. */
  public CompletableFuture<Job> restore(Backup.Mute mute, Author author) {
    long now = mute.nowMillis();
    return compile(mute.where(), now)
        .thenApply(
            formula ->
                new JobSpec(
                    Job.Kind.MUTE, mute.id(), mute.where(), formula, null, author.name(), now))
        .thenCompose(
            spec ->
                one(
                    spec.kind(),
                    spec.id(),
                    earlier ->
                        new SubmitJob(spec, Map.of(), earlier, author, null, true, List.of())));
  }

  @Override
  public CompletableFuture<Job> placeLimitedCut(
      String id, String drop, long maxDropped, Author author) {
    return limitedCut(id, drop, maxDropped, author).thenCompose(spec -> submit(spec, author));
  }

  @Override
  public CompletableFuture<Job> placeCountedCut(
      String id, String drop, long maxDropped, String cursor, Author author) {
    return limitedCut(id, drop, maxDropped, author)
        .thenCompose(spec -> onceMoreIfBehind(() -> submitCounted(spec, cursor, author)));
  }

  private CompletableFuture<JobSpec> limitedCut(
      String id, String drop, long maxDropped, Author author) {
    long now = calendar.millis();
    return predicates
        .compileNow(drop, now, author.name())
        .thenApply(
            formula ->
                new JobSpec(
                    Job.Kind.CUT, id, drop, formula, null, author.name(), now, null, maxDropped));
  }

  /** Once the holds have changed, only the repetition of an accepted order may go on. */
  private CompletableFuture<Job> submitCounted(JobSpec spec, String cursor, Author author) {
    return controller
        .call(new ListHolds(), TIMEOUT_MILLIS)
        .thenApply(list -> Protections.of(list.holds(), metadataCache.metadata()))
        .thenCompose(
            protections ->
                counter.countedUnder(protections, spec.predicate(), cursor)
                    ? submitUnder(protections, spec, author, null)
                    : requireOrderedBefore(spec, LinkCounter.holdsChanged())
                        .thenCompose(_ -> submitUnder(protections, spec, author, null)));
  }

  private Protections knownProtections() {
    return Protections.of(metadataCache.metadata());
  }

  private CompletableFuture<Job> requireOrderedBefore(JobSpec spec, Refusal otherwise) {
    return find(spec.kind(), spec.id())
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    RpcException.cause(failure) instanceof Refusal refusal
                            && refusal.code() == Code.NOT_FOUND
                        ? otherwise
                        : failure));
  }

  /** Submits a policy's cut. The controller refuses it if the grounds for it have gone. */
  CompletableFuture<Job> placeFor(
      PolicyDecision decision, Protections protections, String id, String drop, long now) {
    Author author = Author.cluster(StoredPolicy.author(decision.name()));
    calendar.requireAgreed(now);
    return predicates
        .compileNow(drop, now)
        .thenApply(
            formula -> new JobSpec(Job.Kind.CUT, id, drop, formula, null, author.name(), now))
        .thenCompose(spec -> submitUnder(protections, spec, author, decision));
  }

  /**
   * The controller forgets them within seconds, so a report that fails needs no retry of its own.
   */
  void reportOverQuota(List<String> senders) {
    controller.call(new ReportOverQuota(senders), TIMEOUT_MILLIS);
  }

  private CompletableFuture<Job> submit(JobSpec spec, Author author) {
    if (TagRights.mustNotDelete(spec, author)) {
      return onceMoreIfBehind(() -> submitUnlessItDeletes(spec, author));
    }
    return onceMoreIfBehind(
        () ->
            submitUnder(
                spec.kind() == Job.Kind.CUT ? knownProtections() : Protections.NONE,
                spec,
                author,
                null));
  }

  /** The controller accepts the tagging only if exactly the rules that it passed are in force. */
  private CompletableFuture<Job> submitUnlessItDeletes(JobSpec tagging, Author author) {
    return controller
        .call(new ListHolds(), TIMEOUT_MILLIS)
        .thenCombine(
            controller.call(new ListPolicies(), TIMEOUT_MILLIS),
            (holds, policies) -> RetentionRule.readingTags(holds.holds(), policies.policies()))
        .thenCompose(
            rules ->
                requireHarmless(rules, tagging).thenApply(_ -> RetentionRule.predicates(rules)))
        .thenCompose(
            passed ->
                one(
                    tagging.kind(),
                    tagging.id(),
                    earlier -> new SubmitJob(tagging, passed, earlier, author)));
  }

  /** An order that was accepted before a rule came may still be repeated. */
  private CompletableFuture<Boolean> requireHarmless(List<RetentionRule> rules, JobSpec tagging) {
    return predicates
        .firstDeleting(rules, tagging)
        .thenCompose(
            rule ->
                rule.isEmpty()
                    ? completedFuture(true)
                    : requireOrderedBefore(
                            tagging, TagRights.deletesUnder(rule.get().name(), tagging))
                        .thenApply(_ -> true));
  }

  private CompletableFuture<Job> submitUnder(
      Protections protections, JobSpec spec, Author author, @Nullable PolicyDecision decision) {
    return predicates
        .compileKept(protections, spec.predicate(), null, spec.atMillis())
        .thenCompose(
            held ->
                one(
                    spec.kind(),
                    spec.id(),
                    earlier ->
                        new SubmitJob(
                            spec.sparing(held.orElse(null)),
                            StoredHold.predicates(protections.holds()),
                            earlier,
                            author,
                            decision,
                            /* isRestored= */ false,
                            protections.jumps().all())));
  }

  /**
   * The controller refuses a request that was prepared from older metadata. The new version arrives
   * shortly, so this retries once.
   */
  private <T> CompletableFuture<T> onceMoreIfBehind(Supplier<CompletableFuture<T>> request) {
    return request
        .get()
        .exceptionallyCompose(
            failure ->
                RpcException.cause(failure) instanceof Refusal refusal
                        && refusal.code() == Code.UNAVAILABLE
                    ? endpoint.loop().pause(RETRY_MILLIS).thenCompose(_ -> request.get())
                    : failedFuture(failure));
  }

  @Override
  public CompletableFuture<Holds> holds() {
    return controller
        .call(new ListHolds(), TIMEOUT_MILLIS)
        .thenApply(list -> describe(list, List.of()));
  }

  @Override
  public CompletableFuture<Holds> setHold(String id, String keep, Author author) {
    long now = calendar.millis();
    return compile(keep, now)
        .thenApply(formula -> StoredHold.bytesOf(keep, formula))
        .thenCompose(
            bytes -> controller.call(new SetHold(id, keep, bytes, author, now), TIMEOUT_MILLIS))
        .thenApply(
            list ->
                describe(
                    list,
                    Optional.ofNullable(list.holds().get(id))
                        .map(StoredHold::cancelled)
                        .orElse(List.of())));
  }

  @Override
  public CompletableFuture<Holds> liftHold(String id, Author author) {
    return controller
        .call(new LiftHold(id, author), TIMEOUT_MILLIS)
        .thenApply(list -> describe(list, List.of()));
  }

  @Override
  public CompletableFuture<List<String>> knownTags() {
    // An active controller of the release before would not understand the request.
    return metadataCache.metadata().featureLevel() < FeatureLevels.THIRD
        ? completedFuture(List.of())
        : controller.call(new ListKnownTags(), TIMEOUT_MILLIS).thenApply(KnownTagList::tags);
  }

  @Override
  public CompletableFuture<List<String>> setKnownTags(List<String> tags, Author author) {
    if (metadataCache.metadata().featureLevel() < FeatureLevels.THIRD) {
      throw new Refusal(
          Code.CONFLICT,
          "Tags can be declared once the upgrade is finalized. Until then, give the tag to a link.");
    }
    return controller
        .call(new SetKnownTags(tags, author), TIMEOUT_MILLIS)
        .thenApply(KnownTagList::tags);
  }

  @Override
  public CompletableFuture<Job> find(Job.Kind kind, String id) {
    return onceMoreIfBehind(() -> one(kind, id, earlier -> new GetJobs(kind, id, earlier)));
  }

  @Override
  public CompletableFuture<List<Job>> list(Job.Kind kind) {
    return listings
        .computeIfAbsent(kind, _ -> new SharedRead<>(endpoint.loop(), () -> readAll(kind)))
        .get();
  }

  private CompletableFuture<List<Job>> readAll(Job.Kind kind) {
    return controller
        .call(new GetJobs(kind, null, JobAndAuditArchive.Lookup.NOTHING), TIMEOUT_MILLIS)
        .thenCompose(
            reply ->
                archive
                    .withRetired(kind, reply)
                    .thenCompose(
                        all -> kind == Job.Kind.MUTE ? withOlderMutes(all) : completedFuture(all))
                    .thenApply(
                        all ->
                            all.stream()
                                .map(job -> JobDescriptions.describe(job, reply))
                                .toList()));
  }

  /** They come from this node's metadata, so that must be as new as the list. */
  private CompletableFuture<List<JobRecord>> withOlderMutes(List<JobRecord> listed) {
    EventLoop loop = endpoint.loop();
    long deadlineMillis = loop.nowMillis() + TIMEOUT_MILLIS;
    return controller
        .call(new ReadWatermark(), TIMEOUT_MILLIS)
        .thenCompose(now -> metadataCache.await(now.metadataVersion(), loop, deadlineMillis))
        .thenApply(metadata -> JobArchiveReader.withOlderMutesInForce(listed, metadata));
  }

  @Override
  public CompletableFuture<Job> withdraw(Job.Kind kind, String id, Author author) {
    return one(kind, id, earlier -> new CancelJob(kind, id, author, calendar.millis(), earlier));
  }

  @Override
  public CompletableFuture<DryRun> dryRun(String predicate, @Nullable String cursor) {
    metadataCache.requireRestoredLinks();
    return counter.dryRun(predicate, cursor, calendar.millis());
  }

  @Override
  public CompletableFuture<Map<String, Policy>> policies() {
    return policies(new ListPolicies());
  }

  @Override
  public CompletableFuture<Map<String, Policy>> setPolicy(
      String id, @Nullable Policy policy, Author author) {
    long now = calendar.millis();
    if (policy == null) {
      return policies(new RemovePolicy(id, author));
    }
    if (policy instanceof Policy.Aging aging) {
      if (metadataCache.metadata().featureLevel() < FeatureLevels.THIRD) {
        throw new Refusal(Code.CONFLICT, "Aging can be set once the upgrade is finalized.");
      }
      if (aging.lacksQuota()) {
        return controller
            .call(new ReadUsage(), TIMEOUT_MILLIS)
            .thenApply(
                usage -> {
                  throw new Refusal(
                      Code.INVALID_REQUEST,
                      "Aging needs a quota, max_links (--max-links): how many of its latest links each token keeps. "
                          + new QuotaFit(metadataCache.metadata(), usage).suggestion());
                });
      }
    }
    return compiler
        .submitReadOnly(() -> compile(PolicyRunner.validate(policy), now))
        .thenRun(() -> calendar.requireAgreed(now))
        .thenCompose(_ -> policies(new SetPolicy(id, policy, author, now)));
  }

  @Override
  public CompletableFuture<ConfirmedTime> confirmTime(long nowMillis, Author author) {
    return controller.call(new ConfirmTime(nowMillis, author), TIMEOUT_MILLIS);
  }

  /** Starts the counts that running jobs wait for. They work only while this node leads. */
  public void startCounts(BooleanSupplier leads) {
    new TaggingCounter(endpoint.loop(), metadataCache, counter, controller, leads).start();
    new CutSearcher(endpoint.loop(), metadataCache, counter, controller, leads).start();
    new TagChecker(endpoint.loop(), metadataCache, counter, controller, leads).start();
  }

  LinkCounter counter() {
    return counter;
  }

  CompletableFuture<Formula> compile(String predicate, long nowMillis) {
    return predicates.compile(predicate, nowMillis);
  }

  private CompletableFuture<Map<String, Policy>> policies(RpcRequest<Policies> request) {
    return controller
        .call(request, TIMEOUT_MILLIS)
        .thenApply(
            reply -> {
              var policies = new TreeMap<String, Policy>();
              reply.policies().forEach((id, standing) -> policies.put(id, standing.policy()));
              return policies;
            });
  }

  private CompletableFuture<Job> one(
      Job.Kind kind, String id, Function<JobAndAuditArchive.Lookup, RpcRequest<Jobs>> request) {
    return archive
        .lookUp(kind, id)
        .thenCompose(earlier -> controller.call(request.apply(earlier), TIMEOUT_MILLIS))
        .thenApply(reply -> JobDescriptions.describe(reply.jobs().getFirst(), reply));
  }

  private Holds describe(HoldList list, List<String> cancelled) {
    var holds = new TreeMap<String, Holds.Hold>();
    Protections.of(list.holds(), metadataCache.metadata())
        .holds()
        .forEach(
            (id, hold) ->
                holds.put(
                    id,
                    new Holds.Hold(
                        hold.keep(),
                        hold.by(),
                        Instant.ofEpochMilli(hold.sinceMillis()),
                        hold.doubt() == null ? null : hold.doubt().warningForHold(id))));
    return new Holds(holds, cancelled);
  }
}
