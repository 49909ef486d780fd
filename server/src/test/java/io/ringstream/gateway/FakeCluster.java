package io.ringstream.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Changes;
import io.ringstream.api.ConfirmedTime;
import io.ringstream.api.DryRun;
import io.ringstream.api.Freshness;
import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.api.LinkOrder;
import io.ringstream.api.Policy;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.Roll;
import io.ringstream.api.Secrets;
import io.ringstream.api.Shards;
import io.ringstream.api.Status;
import io.ringstream.api.Token;
import io.ringstream.api.Upgrade;
import io.ringstream.controller.protocol.ControllerMessages.Jobs;
import io.ringstream.controller.protocol.WatchMessages.Watches;
import io.ringstream.ingest.RefusedBatchTable;
import io.ringstream.model.Batch;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.service.Author;
import io.ringstream.service.ChangeFeeds;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.ClusterApi.LinkQueries;
import io.ringstream.service.ClusterApi.LinkQueries.Options;
import io.ringstream.service.Exports;
import io.ringstream.service.FencingToken;
import io.ringstream.service.ReplyMemory;
import io.ringstream.service.SeenHistory;
import io.ringstream.service.SignOnApi;
import io.ringstream.service.StoredBackups;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Records what the gateway asks, and gives made-up answers once {@link #gate} lets it. */
public final class FakeCluster
    implements ClusterApi,
        ClusterApi.Links,
        ClusterApi.Questions,
        ClusterApi.LinkQueries,
        ClusterApi.Jobs,
        ClusterApi.Backups,
        ClusterApi.Nodes,
        ClusterApi.Upgrades,
        ClusterApi.Tokens {
  static final long WATERMARK = 42;
  private static final Instant TIME = Instant.parse("2026-01-01T00:00:00.125Z");
  private static final List<String> MUTES = List.of("resolvers");
  private static final Upgrade UPGRADE =
      new Upgrade(1, List.of(new Upgrade.Node(0, "0.3.0", 1, 1)), List.of(1));
  private static final Roll ROLL =
      new Roll(List.of(new Roll.Node(0, "127.0.0.1:7400:7401", Roll.State.WORKING, true, 3)));
  private static final Answer.Groups GROUPS =
      new Answer.Groups(
          WATERMARK, false, MUTES, List.of(new Answer.Listed("g", 3, "a")), false, null);

  /** The secret of each role's token, which has the role's name. */
  public static final Map<Token.Role, String> SECRETS =
      Stream.of(Token.Role.values())
          .collect(Collectors.toMap(role -> role, _ -> Secrets.generate()));

  public final List<String> forbidden = new CopyOnWriteArrayList<>();

  /** No 403 is recorded before this completes. */
  public volatile CompletableFuture<?> auditGate = CompletableFuture.completedFuture(true);

  private final SignOnApi signOn = new FakeSignOn(() -> answer(true, "signOn"));

  /** If set, the node knows no token by itself, and the controller answers once this completes. */
  public volatile CompletableFuture<Void> confirmation;

  /** Whether it then still knows them well enough to tell of its health. */
  public volatile boolean remembersTokens;

  volatile IngestFiles ingestFiles = new FakeIngestFiles(() -> answer(true, "ingestFiles"));
  public volatile boolean slow;
  public volatile long clockAheadMillis;
  public volatile int featureLevel = FeatureLevels.SECOND;
  public volatile long watchBytes;
  public volatile CompletableFuture<Void> definitionGate = completedFuture(null);
  public volatile boolean removed;
  public volatile boolean revoked;
  public volatile Token.Limits tokenLimits = Token.Limits.NONE;
  public volatile long lastSaveTimeoutMillis;

  /** Runs on the parser's thread. */
  public volatile Runnable duringSave = () -> {};

  public final List<String> fencedSubjects = new CopyOnWriteArrayList<>();
  public volatile Author lastAuthor;
  public volatile CompletableFuture<Void> fenceGate = CompletableFuture.completedFuture(null);
  public final List<Batch> batches = new CopyOnWriteArrayList<>();
  public final List<List<Object>> calls = new CopyOnWriteArrayList<>();
  public volatile boolean removedByNextCall;

  public volatile CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);

  <T> CompletableFuture<T> answer(T answer, Object... call) {
    if (removedByNextCall) {
      removed = true;
    }
    CompletableFuture<T> future = gate.thenApply(_ -> answer);
    calls.add(Arrays.asList(call));
    return future;
  }

  @Override
  public CompletableFuture<FencingToken> fence(String subject) {
    fencedSubjects.add(subject);
    return fenceGate.thenApply(_ -> new FencingToken(subject, 1, 1));
  }

  @Override
  public SeenHistory seenHistory(String mark, String token, boolean isChange) {
    return SeenHistory.UNSTATED;
  }

  @Override
  public CompletableFuture<Long> revision(String subject) {
    return completedFuture(7L);
  }

  @Override
  public long nowMillis() {
    return System.currentTimeMillis() + clockAheadMillis;
  }

  @Override
  public RefusedBatches refusedBatches() {
    return new RefusedBatchTable(new LoopRpc(new ManualRpc(), new ManualEventLoop()), List::of);
  }

  @Override
  public Links links() {
    return this;
  }

  @Override
  public Questions questions() {
    return this;
  }

  @Override
  public Questions askedBy(ClientKey asker, ReplyMemory memory) {
    return this;
  }

  @Override
  public Watches watches() {
    return new FakeWatches(this);
  }

  @Override
  public Jobs jobs() {
    return this;
  }

  @Override
  public CompletableFuture<Status> status() {
    var stage = new Status.Stage(0, 0, List.of(1), false, 3, 100);
    var ring =
        new Status.Generation(
            1,
            true,
            1,
            Status.RingState.RUNNING,
            42,
            0,
            List.of(stage),
            List.of(),
            new Status.Directory(3, 900, 100, 200_000, 4, 0));
    var node =
        new Status.Node(
            0,
            "http://127.0.0.1:7400",
            null,
            true,
            true,
            true,
            0.2,
            false,
            null,
            Status.Delays.NONE);
    var shard = new Status.Shard(0, List.of(0), null, 1);
    return answer(
        new Status(
            true,
            false,
            0,
            0,
            42,
            9,
            0,
            false,
            List.of(),
            List.of(node),
            List.of(shard),
            List.of(ring),
            List.of(),
            List.of()),
        "status");
  }

  @Override
  public CompletableFuture<Optional<Long>> findSaved(
      Batch.Origin origin, ClientKey sender, long timeoutMillis) {
    return answer(Optional.empty(), "findSaved");
  }

  @Override
  public CompletableFuture<Long> save(Batch batch, long timeoutMillis) {
    lastSaveTimeoutMillis = timeoutMillis;
    batches.add(batch);
    duringSave.run();
    return answer(WATERMARK, "save");
  }

  @Override
  public CompletableFuture<Answer.Connected> connected(String a, String b, Freshness freshness) {
    return answer(
        new Answer.Connected(WATERMARK, false, MUTES, true, List.of()),
        "connected",
        a,
        b,
        freshness);
  }

  @Override
  public CompletableFuture<Answer.Group> group(String entity, Freshness freshness) {
    return answer(
        new Answer.Group(WATERMARK, false, MUTES, null, 0, List.of(entity)),
        "group",
        entity,
        freshness);
  }

  @Override
  public CompletableFuture<Answer.Summary> summary(Freshness freshness) {
    return answer(new Answer.Summary(WATERMARK, false, MUTES, 9, 4, 2, 3), "summary", freshness);
  }

  @Override
  public CompletableFuture<Answer.Lookup> lookup(List<String> entities, Freshness freshness) {
    var found = entities.stream().map(name -> new Answer.Entity(name, "g", 2)).toList();
    return answer(new Answer.Lookup(WATERMARK, false, MUTES, found), "lookup", entities, freshness);
  }

  @Override
  public CompletableFuture<Answer.Members> members(
      String entity, int limit, String cursor, Freshness freshness) {
    var names = Collections.nCopies(limit, entity);
    var page = new Answer.Members(WATERMARK, false, MUTES, "g", limit, names, cursor, List.of());
    return answer(page, "members", entity, limit, cursor, freshness);
  }

  @Override
  public CompletableFuture<Answer.Chain> path(String a, String b, int limit, Freshness freshness) {
    var links = List.of(new Link(a, b, TIME, "s-1", List.of("incident-7"), "dns", "taps", TIME));
    var chain = new Answer.Chain(WATERMARK, false, MUTES, true, links, false, List.of());
    return answer(chain, "path", a, b, limit, freshness);
  }

  @Override
  public CompletableFuture<Answer.Tree> tree(
      String entity, int limit, String cursor, Freshness freshness) {
    var links = List.of(new Link(entity, "b", TIME, "s-1", List.of(), "", "taps", TIME));
    var page = new Answer.Tree(WATERMARK, false, MUTES, "g", 2, List.of(entity, "b"), links, null);
    return answer(page, "tree", entity, limit, cursor, freshness);
  }

  @Override
  public CompletableFuture<Answer.Histogram> histogram(Freshness freshness) {
    var buckets = List.of(new Answer.Bucket(1, 1, 1), new Answer.Bucket(2, 3, 1));
    return answer(new Answer.Histogram(WATERMARK, false, MUTES, buckets), "histogram", freshness);
  }

  @Override
  public CompletableFuture<Answer.Groups> largestGroups(int limit, Freshness freshness) {
    return answer(GROUPS, "largestGroups", limit, freshness);
  }

  @Override
  public CompletableFuture<Answer.Groups> smallGroups(
      long maxSize, int limit, String cursor, Freshness freshness) {
    return answer(GROUPS, "smallGroups", maxSize, limit, cursor, freshness);
  }

  @Override
  public LinkQueries linkQueries() {
    return this;
  }

  @Override
  public CompletableFuture<Answer.Hubs> hubs(Options options) {
    var hubs = List.of(new Answer.Hub("a", 3, 7));
    return answer(
        new Answer.Hubs(WATERMARK, false, MUTES, true, 9, hubs),
        "hubs",
        options.limit(),
        options.freshness());
  }

  @Override
  public CompletableFuture<Answer.Path> path(String a, String b, ChainRule rule, Options options) {
    return path(a, b, options.limit(), options.freshness())
        .thenApply(
            chain ->
                new Answer.Path(
                    WATERMARK, false, MUTES, true, chain.links(), false, true, List.of()));
  }

  @Override
  public CompletableFuture<Answer.Neighbors> neighbors(
      String entity, boolean approximate, String cursor, Options options) {
    var rows = List.of(new Answer.Neighbor("b", 2, TIME, TIME));
    return answer(
        new Answer.Neighbors(WATERMARK, false, MUTES, rows, cursor, List.of()),
        "neighbors",
        entity,
        cursor,
        options.filter(),
        options.limit());
  }

  @Override
  public CompletableFuture<Answer.Links> links(
      String entity, String other, LinkOrder order, String cursor, Options options) {
    var rows = List.of(new Link("a", "b", TIME, "s-1", List.of(), "dns", "sensors", TIME));
    return answer(
        new Answer.Links(WATERMARK, false, MUTES, rows, cursor),
        "links",
        entity,
        other,
        cursor,
        options.filter(),
        options.limit());
  }

  @Override
  public CompletableFuture<Answer.Reach> reach(
      String entity, int hops, int maxDegree, ChainRule rule, boolean withLinks, Options options) {
    var rows = List.of(new Answer.Reached(entity, 0, null), new Answer.Reached("b", 1, entity));
    return answer(
        new Answer.Reach(WATERMARK, false, MUTES, rows, true, List.of()),
        "reach",
        entity,
        hops,
        maxDegree,
        options.filter(),
        options.limit());
  }

  @Override
  public CompletableFuture<Answer.When> when(String a, String b, Options options) {
    var link = new Link(a, b, Instant.EPOCH, "", List.of(), "", "", Instant.EPOCH);
    return answer(
        new Answer.When(WATERMARK, false, MUTES, true, List.of(), link.time(), link, true),
        "when",
        a,
        b);
  }

  @Override
  public CompletableFuture<Answer.History> history(String entity, Options options) {
    var link = new Link(entity, entity, Instant.EPOCH, "", List.of(), "", "", Instant.EPOCH);
    var events = List.of(new Answer.Event(link.time(), 1, List.of(entity), link));
    return answer(
        new Answer.History(WATERMARK, false, MUTES, events, null, List.of()),
        "history",
        entity,
        options.limit());
  }

  @Override
  public CompletableFuture<Answer.Search> search(String pattern, Options options) {
    List<String> names = pattern.contains("/") ? List.of() : List.of("a");
    return answer(
        new Answer.Search(WATERMARK, false, MUTES, names, true),
        "search",
        pattern,
        options.filter(),
        options.limit());
  }

  @Override
  public CompletableFuture<Job> place(
      Job.Kind kind, String id, String predicate, String tag, Author author) {
    var queued =
        new Job(
            kind,
            id,
            Job.State.QUEUED,
            predicate,
            tag,
            null,
            author.name(),
            TIME,
            7,
            null,
            null,
            null,
            null,
            null,
            false,
            null,
            null,
            null,
            null,
            List.of(),
            List.of(),
            null);
    return answer(queued, "place", kind, id, predicate, tag, author.name());
  }

  @Override
  public CompletableFuture<Job> placeCountedCut(
      String id, String drop, long maxDropped, String cursor, Author author) {
    return answer(done(Job.Kind.CUT, id), "placeCountedCut", id, drop, maxDropped, cursor);
  }

  @Override
  public CompletableFuture<Job> placeLimitedCut(
      String id, String drop, long maxDropped, Author author) {
    return answer(done(Job.Kind.CUT, id), "placeLimitedCut", id, drop, maxDropped, author.name());
  }

  @Override
  public CompletableFuture<Holds> holds() {
    return answer(new Holds(Map.of("h", new Holds.Hold("true", "me", TIME)), List.of()), "holds");
  }

  @Override
  public CompletableFuture<Holds> setHold(String id, String keep, Author author) {
    lastAuthor = author;
    return answer(
        new Holds(Map.of(id, new Holds.Hold(keep, author.name(), TIME)), List.of("c")),
        "setHold",
        id,
        keep,
        author.name());
  }

  @Override
  public CompletableFuture<Holds> liftHold(String id, Author author) {
    lastAuthor = author;
    return answer(new Holds(Map.of(), List.of()), "liftHold", id, author.name());
  }

  @Override
  public CompletableFuture<List<String>> knownTags() {
    return answer(List.of("case-9"), "knownTags");
  }

  @Override
  public CompletableFuture<List<String>> setKnownTags(List<String> tags, Author author) {
    lastAuthor = author;
    return answer(tags, "setKnownTags", tags, author.name());
  }

  @Override
  public CompletableFuture<Job> find(Job.Kind kind, String id) {
    return answer(done(kind, id), "find", kind, id);
  }

  @Override
  public CompletableFuture<List<Job>> list(Job.Kind kind) {
    return answer(List.of(done(kind, "first")), "list", kind);
  }

  @Override
  public CompletableFuture<Job> withdraw(Job.Kind kind, String id, Author author) {
    return answer(done(kind, id), "withdraw", kind, id, author.name());
  }

  @Override
  public CompletableFuture<DryRun> dryRun(String predicate, String cursor) {
    return answer(new DryRun(WATERMARK, 5, 4, 1, true, 5, 5, 105, 1, "next"), "dryRun", predicate);
  }

  @Override
  public CompletableFuture<ConfirmedTime> confirmTime(long nowMillis, Author author) {
    return answer(new ConfirmedTime(TIME), "confirmTime", nowMillis, author.name());
  }

  @Override
  public CompletableFuture<Map<String, Policy>> policies() {
    return answer(Map.of("full", new Policy.Aging(50, List.of("keep"), 604_800L)), "policies");
  }

  @Override
  public CompletableFuture<Map<String, Policy>> setPolicy(String id, Policy policy, Author author) {
    return answer(
        policy == null ? Map.of() : Map.of(id, policy), "setPolicy", id, policy, author.name());
  }

  @Override
  public Tokens tokens() {
    return this;
  }

  @Override
  public Optional<Token> recognise(String sha256, boolean forHealth) {
    return confirmation == null || (forHealth && remembersTokens)
        ? accepting(sha256)
        : Optional.empty();
  }

  @Override
  public CompletableFuture<Optional<Token>> confirm(String sha256) {
    return confirmation == null
        ? completedFuture(accepting(sha256))
        : confirmation.thenApply(_ -> accepting(sha256));
  }

  @Override
  public CompletableFuture<List<Token>> list() {
    return answer(List.of(token(Token.Role.ADMIN)), "tokens");
  }

  @Override
  public CompletableFuture<List<Token>> set(
      String name,
      Token.Role role,
      String sha256,
      String previousSha256,
      String site,
      Map<String, String> facts,
      Instant expiresAt,
      Author author) {
    return answer(
        List.of(new Token(name, role, sha256, previousSha256, author.name(), TIME)),
        "setToken",
        name,
        role,
        author.name());
  }

  @Override
  public IngestFiles ingestFiles() {
    return ingestFiles;
  }

  @Override
  public Views views() {
    return new FakeViews(this, view -> answer(view, "views"));
  }

  @Override
  public CompletableFuture<List<Token>> setExpiry(String name, Instant expiresAt, Author author) {
    return answer(List.of(token(Token.Role.SENSOR).withExpiry(expiresAt)), "setExpiry", name);
  }

  @Override
  public SignOnApi signOn() {
    return signOn;
  }

  @Override
  public Realms realms() {
    return new FakeRealms(table -> answer(table, "realms"));
  }

  @Override
  public void requireMember() {
    if (removed) {
      throw Refusal.unavailable("removed");
    }
  }

  @Override
  public CompletableFuture<List<Token>> limit(String name, Token.Limits limits, Author author) {
    return answer(
        List.of(token(Token.Role.SENSOR).withLimits(limits)), "limit", name, limits, author.name());
  }

  @Override
  public CompletableFuture<List<Token>> revoke(String name, Author author) {
    return answer(List.of(), "revoke", name, author.name());
  }

  @Override
  public CompletableFuture<List<AuditEntry>> audit(long after, int limit) {
    return answer(
        List.of(new AuditEntry(after + 1, TIME, "me", "cut.ordered", "c", "true")),
        "audit",
        after,
        limit);
  }

  @Override
  public CompletableFuture<?> auditForbidden(String token, String request) {
    forbidden.add(token + " " + request);
    return auditGate;
  }

  private Optional<Token> accepting(String sha256) {
    return SECRETS.keySet().stream()
        .map(FakeCluster::token)
        .map(token -> token.withLimits(tokenLimits))
        .filter(token -> !revoked && token.accepts(sha256))
        .findFirst();
  }

  private static Token token(Token.Role role) {
    return new Token(
        role.name().toLowerCase(Locale.ROOT),
        role,
        Secrets.sha256(SECRETS.get(role)),
        null,
        "me",
        TIME);
  }

  private static Job done(Job.Kind kind, String id) {
    return new Job(
        kind,
        id,
        Job.State.DONE,
        "true",
        null,
        9L,
        "me",
        TIME,
        7,
        8L,
        5L,
        1L,
        6L,
        4L,
        true,
        "reading",
        1.0,
        0L,
        null,
        List.of(),
        List.of(),
        null);
  }

  @Override
  public Upgrades upgrades() {
    return this;
  }

  @Override
  public CompletableFuture<Upgrade> show() {
    return answer(UPGRADE, "upgrade");
  }

  @Override
  public CompletableFuture<Upgrade> raiseLevel(int level, Author author) {
    return answer(UPGRADE, "raiseLevel", level);
  }

  @Override
  public Nodes nodes() {
    return this;
  }

  @Override
  public CompletableFuture<Roll> roll() {
    return answer(ROLL, "roll");
  }

  @Override
  public CompletableFuture<Shards> shards() {
    return answer(new Shards(3, 3, 3, 12), "shards");
  }

  @Override
  public CompletableFuture<Shards> growShards(int count, Author author) {
    return answer(new Shards(count, 3, count, 12), "growShards", count);
  }

  @Override
  public CompletableFuture<Shards> acceptGap(int shard, String gap, Author author) {
    return answer(new Shards(3, 3, 3, 12), "acceptGap", shard, gap);
  }

  @Override
  public CompletableFuture<Roll> admit(int node, Author author) {
    return answer(ROLL, "admit", node, author.name());
  }

  @Override
  public CompletableFuture<Roll> drain(int node, Author author) {
    return answer(ROLL, "drain", node, author.name());
  }

  @Override
  public CompletableFuture<Roll> remove(int node, Author author) {
    return answer(ROLL, "remove", node, author.name());
  }

  @Override
  public boolean isSpared() {
    return false;
  }

  @Override
  public boolean isSlow() {
    return slow;
  }

  @Override
  public int featureLevel() {
    return featureLevel;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public Restores restores() {
    var restore =
        new Restore(
            "s3://bucket",
            "nightly",
            Instant.EPOCH,
            Restore.State.RUNNING,
            Restore.Step.LINKS,
            2,
            1,
            null,
            false,
            List.of(),
            true);
    return new Restores() {
      @Override
      public CompletableFuture<Restore> start(Restore.Options options, Author author) {
        return answer(restore, "startRestore", options, author.name());
      }

      @Override
      public CompletableFuture<Restore> report(Restore.Report report, Author author) {
        return answer(restore, "reportRestore", report, author.name());
      }

      @Override
      public CompletableFuture<Restore> find() {
        return answer(restore, "findRestore");
      }
    };
  }

  @Override
  public ChangeFeeds changes() {
    var link = new Link("a", "b", Instant.EPOCH, "", List.of(), "", "admin", Instant.EPOCH);
    var group = new Changes.Group("0a", 3, List.of(new Changes.Earlier("0a", 2)), 1, List.of(link));
    List<Changes.Step> steps =
        List.of(
            new Changes.Step(0, 5, Changes.Gap.CUT, null, null),
            new Changes.Step(5, 7, null, 0L, List.of(group)));
    return (_, _, _, _, _) -> answer(new Changes(7, steps), "changes");
  }

  @Override
  public Exports exports() {
    return new FakeExports(() -> answer(true, "exports"));
  }

  @Override
  public StoredBackups storedBackups() {
    return new FakeStoredBackups(() -> answer(true, "storedBackups"));
  }

  @Override
  public Backups backups() {
    return this;
  }

  @Override
  public CompletableFuture<Backup> begin(String by) {
    return answer(
        new Backup(
            WATERMARK,
            3,
            List.of(9L),
            List.of(new Backup.Mute("m", "true", 0)),
            Map.of("h", "true"),
            List.of(),
            Map.of("corp.example", "corp"),
            Map.of("vpn", "rules: [{skip: other_kind}]"),
            "name\npc1\n",
            new Backup.Safeguards(
                List.of(new Backup.Jump(1, 3, 2)),
                List.of(new Backup.ShutOut("user:eve", List.of("7"))),
                new Backup.Learned(
                    Map.of("corp.example", "corp"),
                    List.of(new Backup.Spelling("fw", "site", "oslo")),
                    List.of("legal")))),
        "begin");
  }

  @Override
  public CompletableFuture<Backup.Page> page(
      int shard, long from, long to, long watermark, long metadataVersion) {
    return answer(
        new Backup.Page(to, 1, new byte[3]), "page", shard, from, to, watermark, metadataVersion);
  }

  @Override
  public CompletableFuture<Receipt> restore(String stream, long sequence, byte[] page, String by) {
    return answer(new Receipt(WATERMARK, 1, Map.of(), List.of()), "restore", stream, sequence, by);
  }

  @Override
  public CompletableFuture<Job> restore(Backup.Mute mute, Author author) {
    return answer(done(Job.Kind.MUTE, mute.id()), "restore", mute, author.name());
  }
}
