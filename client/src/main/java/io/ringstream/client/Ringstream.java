package io.ringstream.client;

import io.ringstream.api.Answer;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Code;
import io.ringstream.api.ConfirmedTime;
import io.ringstream.api.DryRun;
import io.ringstream.api.Holds;
import io.ringstream.api.Identity;
import io.ringstream.api.Job;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.Policy;
import io.ringstream.api.Preview;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.api.Trust;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A cluster, reached through any of its nodes. It carries the highest watermark that it has been
 * given, so no answer is older than an earlier answer, or than a batch that it has seen saved.
 */
public final class Ringstream implements AutoCloseable {
  private static final String KNOWN_TAGS = "/v1/known-tags";
  private static final int EXPORT_PAGE = 2_000;

  private final Transport transport;
  private final Duration timeout;
  private final boolean allowStale;
  private final @Nullable ViewScope view;

  private record AuditPage(List<AuditEntry> entries) {}

  private record KnownTags(List<String> tags) {}

  private record Policies(Map<String, Policy> policies) {}

  /** How to reach a cluster. */
  public static final class Builder {
    private final List<URI> urls;
    private @Nullable String token;
    private @Nullable SSLContext trust;
    private Duration timeout = Duration.ofSeconds(30);
    private Duration replyLimit = Duration.ofSeconds(8);
    private Consumer<Refusal> onRetry = _ -> {};

    private Builder(List<URI> urls) {
      this.urls = urls;
    }

    public Builder token(@Nullable String token) {
      // A file's last line break would otherwise put the token in an exception's message.
      this.token = token == null ? null : token.strip();
      return this;
    }

    /** Acts as the person whom {@code ringstream login} has signed in at one of these URLs. */
    public Builder savedSignIn() throws IOException {
      return token(
          SavedSignIns.ofThisUser()
              .secretFor(urls)
              .orElseThrow(
                  () ->
                      new Refusal(
                          Code.UNAUTHENTICATED,
                          "No sign-in is saved for " + urls + ". Run \"ringstream login\".")));
    }

    /** Trusts only nodes signed by the authority in that PEM file. Without one, Java's own list. */
    public Builder authority(@Nullable Path pem) throws IOException {
      this.trust = pem == null ? null : Trust.in(pem);
      return this;
    }

    /** How long to go on trying a request or a batch: 30 s at first. With zero, it gets one try. */
    public Builder timeout(Duration timeout) {
      this.timeout = timeout;
      return this;
    }

    /** How long one try may take: 8 s at first, of which a node needs at most 5. */
    public Builder replyLimit(Duration replyLimit) {
      this.replyLimit = replyLimit;
      return this;
    }

    /** Is told why, whenever a request is about to be tried again. Any thread may call it. */
    public Builder onRetry(Consumer<Refusal> onRetry) {
      this.onRetry = onRetry;
      return this;
    }

    public Ringstream connect() {
      var rotation = new NodeSelector(urls);
      HttpClient.Builder http =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .connectTimeout(Duration.ofSeconds(2));
      if (trust != null) {
        http.sslContext(trust);
      }
      return new Ringstream(
          new Transport(http.build(), rotation, token, replyLimit, onRetry), timeout, false, null);
    }
  }

  private Ringstream(
      Transport transport, Duration timeout, boolean allowStale, @Nullable ViewScope view) {
    this.transport = transport;
    this.timeout = timeout;
    this.allowStale = allowStale;
    this.view = view;
  }

  /** Nothing is sent until the first request. */
  public static Ringstream connect(List<URI> urls) {
    return at(urls).connect();
  }

  public static Builder at(List<URI> urls) {
    return new Builder(urls);
  }

  /** The same connections and watermark, but questions take an older graph over a refusal. */
  public Ringstream allowingStale() {
    return new Ringstream(transport, timeout, true, view);
  }

  /**
   * Makes a change on this thread, or refuses it with {@code PRECONDITION_FAILED}. The condition is
   * checked after the subject's revision was read, so what it saw of that subject still holds.
   */
  public static void changeIf(BooleanSupplier condition, Runnable change) {
    ScopedValue.where(Transport.CONDITION, condition).run(change);
  }

  /**
   * The same connections and watermark, but every question is about that view. Jobs, dry runs and
   * watches are not confined to it.
   */
  public Ringstream inView(String id) {
    return new Ringstream(transport, timeout, allowStale, new ViewScope(id));
  }

  /**
   * Gives one of this client's answers together with its view, and the {@code now} that the view
   * had. The client must come from {@link #inView}.
   */
  public <A extends Answer> Answer.InView<A> withView(A answer) {
    if (view == null) {
      throw new IllegalStateException("This client asks about no view: use inView first.");
    }
    return view.describe(answer);
  }

  /** The highest watermark that this client has been given. */
  public long watermark() {
    return transport.watermark();
  }

  /** Takes over a watermark from elsewhere: no later answer will be below it. */
  public void require(long watermark) {
    transport.saw(watermark);
  }

  public Producer producer() {
    return producer("client");
  }

  /** Its name starts with {@code prefix}, and ends at random, as its sequences start from 0. */
  public Producer producer(String prefix) {
    String ending = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    return new Producer(transport, prefix + "-" + ending, timeout);
  }

  /**
   * Saves one batch, for a caller that keeps its own sequences so that they outlast its process.
   * Others want a {@link #producer}.
   */
  public Receipt save(String producer, long sequence, byte[] body, BodyOptions options) {
    return transport.save(producer, sequence, body, options, timeout, Set.of());
  }

  /** The same, but an unreadable record refuses the batch in any format. */
  public Receipt saveWhole(String producer, long sequence, byte[] body, BodyOptions options) {
    Request batch =
        options
            .addTo(new Request("POST", "/v1/links"))
            .header("Ringstream-Producer", producer)
            .header("Ringstream-Sequence", Long.toString(sequence))
            .header("Prefer", "handling=strict");
    return transport.call(batch.body(body), Receipt.class, timeout);
  }

  /** Look at the answer's {@code unknown} before you trust a "no": see {@link #suggestions}. */
  public Answer.Connected connected(String a, String b) {
    return ask(get("/v1/connected").query("a", a).query("b", b), Answer.Connected.class);
  }

  /** Like {@link #connected}, and since when, by the times of the links. */
  public Answer.When connectedSince(String a, String b) {
    return ask(
        get("/v1/connected").query("a", a).query("b", b).query("when", "true"), Answer.When.class);
  }

  public Answer.Group group(String entity) {
    return ask(get("/v1/group").query("entity", entity), Answer.Group.class);
  }

  public Answer.Summary summary() {
    return ask(get("/v1/summary"), Answer.Summary.class);
  }

  /** The groups of many entities, at one watermark. */
  public Answer.Lookup lookup(List<String> entities) {
    var request = new Request("POST", "/v1/lookup").json(Map.of("entities", entities));
    return ask(request, Answer.Lookup.class);
  }

  /**
   * The entities that an unknown name may have meant, such as host:10.1.2.3 and host:oslo/10.1.2.3
   * for 10.1.2.3.
   */
  public List<String> suggestions(String unknown) {
    return NameVariants.known(this, unknown);
  }

  /** The first page of the entity's group. */
  public Answer.Members members(String entity, int limit) {
    return ask(page("/v1/members", entity, limit), Answer.Members.class);
  }

  /** The page after one that has a {@code next}. It is of that page's watermark, however old. */
  public Answer.Members membersAfter(Answer.Members previous, String entity, int limit) {
    return after(
        previous, previous.next(), page("/v1/members", entity, limit), Answer.Members.class);
  }

  /** A chain of links. The answer says whether it is proven to be a shortest one. */
  public Answer.Path path(String a, String b, int limit) {
    return linkQueries(LinkFilter.NONE).path(a, b, limit);
  }

  /** Neighbours, links, reach, search, paths and hubs, among the links that pass the filter. */
  public LinkQueries linkQueries(LinkFilter filter) {
    return new LinkQueries(this, filter);
  }

  /** The first page of the spanning tree of the entity's group. */
  public Answer.Tree tree(String entity, int limit) {
    return ask(page("/v1/tree", entity, limit), Answer.Tree.class);
  }

  public Answer.Tree treeAfter(Answer.Tree previous, String entity, int limit) {
    return after(previous, previous.next(), page("/v1/tree", entity, limit), Answer.Tree.class);
  }

  /** Writes out all members of the entity's group, and returns the group that it wrote. */
  public Answer.Group exportMembers(String entity, ExportFormat format, Consumer<String> lines) {
    Answer.Members first = members(entity, EXPORT_PAGE);
    format
        .writingTo(lines)
        .members(
            Stream.iterate(
                first,
                Objects::nonNull,
                page -> page.next() == null ? null : membersAfter(page, entity, EXPORT_PAGE)));
    return new Answer.Group(
        first.watermark(),
        first.stale(),
        first.mutes(),
        first.group(),
        first.size(),
        first.unknown());
  }

  /** Writes out the whole spanning tree of the entity's group, and returns that group. */
  public Answer.Group exportTree(String entity, ExportFormat format, Consumer<String> lines) {
    Answer.Tree first = tree(entity, EXPORT_PAGE);
    format
        .writingTo(lines)
        .tree(
            Stream.iterate(
                first,
                Objects::nonNull,
                page -> page.next() == null ? null : treeAfter(page, entity, EXPORT_PAGE)));
    return new Answer.Group(
        first.watermark(),
        first.stale(),
        first.mutes(),
        first.group(),
        first.size(),
        first.group() == null ? List.of(entity) : List.of());
  }

  public Answer.Groups largestGroups(int limit) {
    return ask(get("/v1/groups").query("limit", limit), Answer.Groups.class);
  }

  /** The first page of the groups that have at most {@code maxSize} members. */
  public Answer.Groups smallGroups(long maxSize, int limit) {
    return ask(groupsUpTo(maxSize, limit), Answer.Groups.class);
  }

  public Answer.Groups smallGroupsAfter(Answer.Groups previous, long maxSize, int limit) {
    return after(previous, previous.next(), groupsUpTo(maxSize, limit), Answer.Groups.class);
  }

  public Answer.Histogram histogram() {
    return ask(get("/v1/histogram"), Answer.Histogram.class);
  }

  /** The entities with most distinct neighbours. The answer says whether it is an estimate. */
  public Answer.Hubs hubs(int limit) {
    return linkQueries(LinkFilter.NONE).hubs(limit);
  }

  public Status status() {
    return call(get("/v1/status"), Status.class);
  }

  /** Counts exactly what a cut with this CEL predicate would drop. That reads every stored link. */
  public DryRun dryRun(String drop) {
    return dryRun(drop, estimate -> true);
  }

  /**
   * The same, but {@code goesOn} is shown an estimate about every two seconds. If it returns false,
   * that estimate is the result.
   */
  public DryRun dryRun(String drop, Predicate<DryRun> goesOn) {
    DryRun run = countBriefly(Map.of("drop", drop));
    while (!run.exact() && goesOn.test(run)) {
      run = countBriefly(Map.of("drop", drop, "cursor", run.cursor()));
    }
    return run;
  }

  /**
   * Adds the links that were saved since to an exact dry run of the same predicate.
   *
   * @throws Refusal with the code {@code conflict} if the holds have changed since
   */
  public DryRun updateDryRun(String drop, DryRun earlier) {
    DryRun run = earlier;
    do {
      run = countBriefly(Map.of("drop", drop, "cursor", run.cursor()));
    } while (!run.exact());
    return run;
  }

  private DryRun countBriefly(Map<String, String> body) {
    return call(new Request("POST", "/v1/dry-runs").json(body), DryRun.class);
  }

  /** Orders that the links saved so far be deleted, if they match the CEL predicate. */
  public Job cut(String id, String drop) {
    return cuts().place(id, Map.of("drop", drop));
  }

  /** The same, but the cut fails and drops nothing if it would drop more than so many links. */
  public Job cut(String id, String drop, long maxDropped) {
    return cuts().place(id, Map.of("drop", drop, "max_dropped", maxDropped));
  }

  /** The same, but refused with {@code CONFLICT} if the holds have changed since the dry run. */
  public Job cut(String id, String drop, long maxDropped, DryRun counted) {
    return cuts()
        .place(
            id,
            Map.of("drop", drop, "max_dropped", maxDropped, "dry_run_cursor", counted.cursor()));
  }

  public Holds holds() {
    return call(get("/v1/holds"), Holds.class);
  }

  /**
   * Makes every later cut spare the links that match the CEL predicate, and cancels the cuts that
   * have not taken effect.
   */
  public Holds setHold(String id, String keep) {
    return call(new Request("PUT", "/v1/holds", id).json(Map.of("keep", keep)), Holds.class);
  }

  public Holds liftHold(String id) {
    return call(new Request("DELETE", "/v1/holds", id), Holds.class);
  }

  /** The tags that cuts may spare though no link has them. */
  public List<String> knownTags() {
    return call(get(KNOWN_TAGS), KnownTags.class).tags();
  }

  /** Declares tags that are not in use yet, and forgets others. Returns all that are known. */
  public List<String> changeKnownTags(List<String> added, List<String> removed) {
    Request request =
        new Request("PUT", KNOWN_TAGS)
            .jsonFrom(
                () -> {
                  var tags = new TreeSet<>(knownTags());
                  tags.addAll(added);
                  removed.forEach(tags::remove);
                  return new KnownTags(List.copyOf(tags));
                });
    return call(request, KnownTags.class).tags();
  }

  /** Orders that matching links, past and future, be kept out of the groups. */
  public Job mute(String id, String where) {
    return mutes().place(id, Map.of("where", where));
  }

  /**
   * Orders that the matching links saved so far be given the tag. The reply's {@link
   * Job#earlierCuts} do not spare that tag, and only a hold or their cancellation stops them. It is
   * refused with {@code CONFLICT} if it would delay a running cut for the second time.
   */
  public Job tag(String id, String tag, String where) {
    return taggings().place(id, Map.of("tag", tag, "where", where));
  }

  public Jobs cuts() {
    return new Jobs(transport, "/v1/cuts", timeout);
  }

  public Jobs mutes() {
    return new Jobs(transport, "/v1/mutes", timeout);
  }

  public Jobs taggings() {
    return new Jobs(transport, "/v1/taggings", timeout);
  }

  public Backups backups() {
    return new Backups(transport, timeout);
  }

  /** How groups have merged and grown, in this client's view if it has one. */
  public ChangeFeed changes() {
    return new ChangeFeed(transport, timeout, view == null ? null : view.id());
  }

  public GraphExports exports() {
    return new GraphExports(transport, timeout);
  }

  public Restores restores() {
    return new Restores(transport, timeout);
  }

  public Nodes nodes() {
    return new Nodes(transport, timeout);
  }

  /** One page of the audit log: the first entries with a number above {@code after}, if any. */
  public List<AuditEntry> audit(long after) {
    return call(get("/v1/audit").query("after", after), AuditPage.class).entries();
  }

  public Watches watches() {
    return new Watches(transport, timeout);
  }

  public Mappings mappings() {
    return new Mappings(transport, timeout);
  }

  public AssetLists assets() {
    return new AssetLists(transport, timeout);
  }

  /** Says which links a body would give, and saves nothing. */
  public Preview preview(byte[] body, BodyOptions options) {
    Request request = options.addTo(new Request("POST", "/v1/links")).query("dry_run", true);
    return transport.call(request.body(body), Preview.class, timeout);
  }

  public Realms realms() {
    return new Realms(transport, timeout);
  }

  /** The views, each of which has groups of its own. */
  public Views views() {
    return new Views(transport, timeout);
  }

  public SingleSignOn signOn() {
    return new SingleSignOn(transport, timeout);
  }

  /** Whom the cluster takes this client for, and what it may do. */
  public Identity whoami() {
    return call(get("/v1/whoami"), Identity.class);
  }

  public Tokens tokens() {
    return new Tokens(transport, timeout);
  }

  public Map<String, Policy> policies() {
    return call(get("/v1/policies"), Policies.class).policies();
  }

  /** Returns all the policies that are now set. */
  public Map<String, Policy> setPolicy(String id, Policy policy) {
    return call(new Request("PUT", "/v1/policies", id).json(policy), Policies.class).policies();
  }

  /** Returns all the policies that are still set. */
  public Map<String, Policy> removePolicy(String id) {
    return call(new Request("DELETE", "/v1/policies", id), Policies.class).policies();
  }

  /**
   * Vouches for this machine's clock, which ends the wait of policies after an outage or a jump of
   * the clocks. It is refused with {@code CONFLICT} if the cluster's time is over ten minutes away.
   */
  public ConfirmedTime confirmTime() {
    return call(
        new Request("PUT", "/v1/clock").json(Map.of("now_millis", System.currentTimeMillis())),
        ConfirmedTime.class);
  }

  /** Closes its producers first, which waits for their links and may throw. */
  @Override
  public void close() {
    transport.close();
  }

  <T extends Answer> T ask(Request question, Class<T> type) {
    return ask(question, type, transport.watermark());
  }

  private <T extends Answer> T ask(Request question, Class<T> type, long minWatermark) {
    question.query("min_watermark", minWatermark);
    question.queryIfGiven("allow_stale", allowStale ? "true" : null);
    return view == null
        ? call(question, type)
        : view.read(call(question.query("view", view.id()), ViewScope.Reply.class), type);
  }

  <T extends Answer> T after(T previous, @Nullable String next, Request page, Class<T> type) {
    String cursor = Objects.requireNonNull(next, "That was the last page.");
    return ask(page.query("cursor", cursor), type, previous.watermark());
  }

  private <T> T call(Request request, Class<T> type) {
    return transport.call(request, type, timeout);
  }

  private static Request groupsUpTo(long maxSize, int limit) {
    return get("/v1/groups").query("max_size", maxSize).query("limit", limit);
  }

  private static Request page(String path, String entity, int limit) {
    return get(path).query("entity", entity).query("limit", limit);
  }

  private static Request get(String path) {
    return new Request("GET", path);
  }
}
