package io.ringstream.service;

import io.ringstream.api.Alert;
import io.ringstream.api.Answer;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.ChainRule;
import io.ringstream.api.ConfirmedTime;
import io.ringstream.api.DryRun;
import io.ringstream.api.Freshness;
import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.LinkOrder;
import io.ringstream.api.Policy;
import io.ringstream.api.Realm;
import io.ringstream.api.Receipt;
import io.ringstream.api.Restore;
import io.ringstream.api.Roll;
import io.ringstream.api.SenderFact;
import io.ringstream.api.Shards;
import io.ringstream.api.Status;
import io.ringstream.api.Token;
import io.ringstream.api.Upgrade;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.model.Batch;
import io.ringstream.platform.fair.ClientKey;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The interface through which the gateway calls the rest of the cluster. Any thread may call it and
 * nothing blocks. Every future completes within about four seconds; a failed one holds a {@link
 * Refusal}, or a {@code RpcException} if another node gave no answer.
 */
public interface ClusterApi extends GraphQueries {
  Links links();

  RefusedBatches refusedBatches();

  Views views();

  Jobs jobs();

  Nodes nodes();

  Upgrades upgrades();

  Backups backups();

  StoredBackups storedBackups();

  Exports exports();

  ChangeFeeds changes();

  Restores restores();

  Tokens tokens();

  SignOnApi signOn();

  Realms realms();

  IngestFiles ingestFiles();

  Watches watches();

  /** The first entries of the audit log that have a number above {@code after}. */
  CompletableFuture<List<AuditEntry>> audit(long after, int limit);

  /** Notes a 403 for the audit log. Its reply must wait for the result, lest a crash hide it. */
  CompletableFuture<?> auditForbidden(String token, String request);

  /** Throws the refusal if this node has been removed, or has not been added yet. */
  void requireMember();

  /** The time of day by most members' clocks. Throws a refusal until this node has heard it. */
  long nowMillis();

  /** The cluster's, as far as this node knows, or 0. */
  int featureLevel();

  /** Asks the controller for the token that goes with a change of {@code subject}. */
  CompletableFuture<FencingToken> fence(String subject);

  /** The revision of {@code subject}. It covers every change that was accepted before the call. */
  CompletableFuture<Long> revision(String subject);

  /** For one request, whose client has sent that mark with the token of that name. */
  SeenHistory seenHistory(String mark, String token, boolean isChange);

  /** Never fails: a node that cannot reach the controller says so. */
  CompletableFuture<Status> status();

  /**
   * Whether this node is a member, hears from the controller, and has caught up. It asks nobody.
   */
  boolean isReady();

  /** Whether this node lags behind the others, so that clients should prefer them. */
  boolean isSlow();

  /** Whether clients should prefer other nodes although this one is well. */
  boolean isSpared();

  /** Saves links. */
  interface Links {
    long USUAL_TIMEOUT_MILLIS = 4_000;

    /**
     * Completes with the batch's watermark once it is acknowledged, or fails within the timeout.
     */
    CompletableFuture<Long> save(Batch batch, long timeoutMillis);

    /** The watermark of that batch if it has been saved. This saves nothing. */
    CompletableFuture<Optional<Long>> findSaved(
        Batch.Origin origin, ClientKey sender, long timeoutMillis);

    default CompletableFuture<Long> save(Batch batch) {
      return save(batch, USUAL_TIMEOUT_MILLIS);
    }
  }

  /** Remembers how long each refused batch has waited. A batch is known by a hash. */
  interface RefusedBatches {
    /** Since its first try at any node, or 0 if no refusal is known. */
    long waitedMillis(long batch);

    void refused(long batch, long waitedMillis);

    void saved(long batch);
  }

  /** Asks about the graph. */
  interface Questions {
    int MAX_PAGE = 10_000;
    int MAX_CHAIN = 1_000;
    int MAX_LOOKUP = 10_000;
    int MAX_TREE_PAGE = 2_000;
    int MAX_GROUPS = 1_000;
    int MAX_HUBS = 100;

    /** The same questions, within that asker's share of the head's time, and within that memory. */
    Questions askedBy(ClientKey asker, ReplyMemory memory);

    /** The same questions. Each tells the listener where its time went, if that is known. */
    default Questions timedBy(Consumer<QuestionTimeline> listener) {
      return this;
    }

    CompletableFuture<Answer.Connected> connected(String a, String b, Freshness freshness);

    CompletableFuture<Answer.Group> group(String entity, Freshness freshness);

    CompletableFuture<Answer.Summary> summary(Freshness freshness);

    CompletableFuture<Answer.Lookup> lookup(List<String> entities, Freshness freshness);

    CompletableFuture<Answer.Members> members(
        String entity, int limit, @Nullable String cursor, Freshness freshness);

    CompletableFuture<Answer.Chain> path(String a, String b, int limit, Freshness freshness);

    CompletableFuture<Answer.Tree> tree(
        String entity, int limit, @Nullable String cursor, Freshness freshness);

    CompletableFuture<Answer.Histogram> histogram(Freshness freshness);

    CompletableFuture<Answer.Groups> largestGroups(int limit, Freshness freshness);

    CompletableFuture<Answer.Groups> smallGroups(
        long maxSize, int limit, @Nullable String cursor, Freshness freshness);
  }

  /** Asks about the stored links, and not only the forest. */
  interface LinkQueries {
    int MAX_ROWS = 10_000;
    int MAX_HOPS = 1_000;
    int ANY_DEGREE = Integer.MAX_VALUE;

    /** What every such question has. {@code sender} is limited to a fair share. */
    record Options(
        LinkFilter filter, int limit, Freshness freshness, ClientKey sender, ReplyMemory memory) {
      public Options(LinkFilter filter, int limit, Freshness freshness, ClientKey sender) {
        this(filter, limit, freshness, sender, ReplyMemory.unlimited());
      }
    }

    /** With {@code approximate}, a page that would take long counts only some of the links. */
    CompletableFuture<Answer.Neighbors> neighbors(
        String entity, boolean approximate, @Nullable String cursor, Options options);

    /** {@code other} may be given only with {@code entity}. */
    CompletableFuture<Answer.Links> links(
        @Nullable String entity,
        @Nullable String other,
        LinkOrder order,
        @Nullable String cursor,
        Options options);

    /** With {@code withLinks}, it also gives up to {@link #MAX_ROWS} links among what it found. */
    CompletableFuture<Answer.Reach> reach(
        String entity, int hops, int maxDegree, ChainRule rule, boolean withLinks, Options options);

    CompletableFuture<Answer.Search> search(String pattern, Options options);

    CompletableFuture<Answer.Path> path(String a, String b, ChainRule rule, Options options);

    /** The options must have no filter, and their limit has no meaning. */
    CompletableFuture<Answer.When> when(String a, String b, Options options);

    /** It stops before the group has more members than the options' limit. */
    CompletableFuture<Answer.History> history(String entity, Options options);

    CompletableFuture<Answer.Hubs> hubs(Options options);
  }

  /** Named forests over the links that match a predicate. Each change is idempotent. */
  interface Views {
    CompletableFuture<View> create(String id, View.Definition definition, Author author);

    CompletableFuture<View> find(String id);

    CompletableFuture<View.Listing> list();

    /** Returns the views that are left. */
    CompletableFuture<View.Listing> delete(String id, Author author);

    /** Asks about a view's graph. {@code question} may be called again, and on another thread. */
    <A extends Answer> CompletableFuture<Answer.InView<A>> ask(
        String id, Function<GraphQueries, CompletableFuture<A>> question);
  }

  /** Changes the graph in bulk. Predicates are checked here, before anything starts. */
  interface Jobs {
    int MAX_KNOWN_TAGS = 512;

    /** Submits a cut, a tagging (with {@code tag}) or a mute. Submitting is idempotent. */
    CompletableFuture<Job> place(
        Job.Kind kind, String id, String predicate, @Nullable String tag, Author author);

    /** Submits a cut that fails if it would drop more than {@code maxDropped} links. */
    CompletableFuture<Job> placeLimitedCut(String id, String drop, long maxDropped, Author author);

    /** The same, but refused if the holds have changed since the dry run that gave the cursor. */
    CompletableFuture<Job> placeCountedCut(
        String id, String drop, long maxDropped, String cursor, Author author);

    /** Finds a job. For a mute that is being lifted or has been, it returns the unmute. */
    CompletableFuture<Job> find(Job.Kind kind, String id);

    /** Lists every job of that kind, oldest first. Mutes are listed with their unmutes. */
    CompletableFuture<List<Job>> list(Job.Kind kind);

    /** Cancels a job that has not taken effect, or lifts a mute that has. */
    CompletableFuture<Job> withdraw(Job.Kind kind, String id, Author author);

    CompletableFuture<DryRun> dryRun(String predicate, @Nullable String cursor);

    CompletableFuture<Holds> holds();

    /** Setting or changing a hold cancels every cut that has not taken effect. */
    CompletableFuture<Holds> setHold(String id, String keep, Author author);

    CompletableFuture<Holds> liftHold(String id, Author author);

    /** The tags that cuts may spare though no link has them. */
    CompletableFuture<List<String>> knownTags();

    CompletableFuture<List<String>> setKnownTags(List<String> tags, Author author);

    CompletableFuture<Map<String, Policy>> policies();

    /** Sets a policy, or removes it if {@code policy} is null. Returns all that are now set. */
    CompletableFuture<Map<String, Policy>> setPolicy(
        String id, @Nullable Policy policy, Author author);

    /**
     * Lets policies go by the cluster's time, if that agrees with the admin's {@code nowMillis}.
     */
    CompletableFuture<ConfirmedTime> confirmTime(long nowMillis, Author author);
  }

  /** Standing questions, and the alerts that they raise. Each change is idempotent. */
  interface Watches {
    CompletableFuture<Watch.Saved> put(String id, Watch.Definition watch, Author author);

    /** All that was set, secrets included. */
    CompletableFuture<Watch.Definition> definition(String id, ReplyMemory memory);

    CompletableFuture<List<Watch>> list();

    /** Returns the watches that are left. */
    CompletableFuture<List<Watch>> delete(String id, boolean abandonsAlerts, Author author);

    CompletableFuture<Alert.Page> alerts(long after, int limit, boolean withPaths);

    CompletableFuture<List<String>> prefixes();

    CompletableFuture<List<String>> setPrefixes(List<String> prefixes, Author author);
  }

  /** Changes who is a member, and how many shards they hold. Each change is idempotent. */
  interface Nodes {
    CompletableFuture<Roll> roll();

    /** Adds a node that waits, accepts a member's new address, or ends a member's draining. */
    CompletableFuture<Roll> admit(int node, Author author);

    CompletableFuture<Roll> drain(int node, Author author);

    CompletableFuture<Roll> remove(int node, Author author);

    CompletableFuture<Shards> shards();

    CompletableFuture<Shards> growShards(int count, Author author);

    /** Gives up the lost links that the status names {@code gap}. A repeat changes nothing. */
    CompletableFuture<Shards> acceptGap(int shard, String gap, Author author);
  }

  /** A restore that the nodes run from a store. */
  interface Restores {
    /** Repeating it changes nothing. */
    CompletableFuture<Restore> start(Restore.Options options, Author author);

    CompletableFuture<Restore> report(Restore.Report report, Author author);

    CompletableFuture<Restore> find();
  }

  /** Shows and raises the cluster's feature level. */
  interface Upgrades {
    CompletableFuture<Upgrade> show();

    /** Refused unless every member can run at that level. Repeating it changes nothing. */
    CompletableFuture<Upgrade> raiseLevel(int level, Author author);
  }

  /** Authenticates callers. Changes return all the tokens that are then in force. */
  interface Tokens {
    /**
     * A node that has not heard from the controller for this long stops trusting the tokens it
     * knows.
     */
    long LEASE_MILLIS = 10_000;

    /**
     * The same for its status and metrics, which operators need most when the controller is down.
     */
    long HEALTH_LEASE_MILLIS = 3_600_000;

    /** The token, if this node can vouch for it by itself. Otherwise call {@link #confirm}. */
    Optional<Token> recognise(String sha256, boolean forHealth);

    /**
     * Asks the controller, so it sees every change that was made before. Takes two seconds at most.
     */
    CompletableFuture<Optional<Token>> confirm(String sha256);

    CompletableFuture<List<Token>> list();

    /**
     * Without {@code site}, a token keeps the one that it has. An empty one removes it. The same
     * holds for each of its {@code facts}. {@code expiresAt} counts only for a new token.
     */
    CompletableFuture<List<Token>> set(
        String name,
        Token.Role role,
        String sha256,
        @Nullable String previousSha256,
        @Nullable String site,
        Map<String, String> facts,
        @Nullable Instant expiresAt,
        Author author);

    CompletableFuture<List<Token>> limit(String name, Token.Limits limits, Author author);

    /** With null, the token never expires. */
    CompletableFuture<List<Token>> setExpiry(
        String name, @Nullable Instant expiresAt, Author author);

    CompletableFuture<List<Token>> revoke(String name, Author author);
  }

  /**
   * The mappings and the assets. A read asks nobody, and gives the newest that this node has.
   * Suppliers of the same text are equal.
   */
  interface IngestFiles {
    Optional<Supplier<String>> mapping(String name);

    List<String> mappingNames();

    Optional<Supplier<String>> assets();

    Optional<Token> token(String name);

    /** Makes the status say that records of that token are refused for lack of this fact. */
    void noteMissing(String token, SenderFact fact);

    /** Makes the status say what became of records of that token, with a sentence as an example. */
    void noteMishap(String token, Mishap mishap, String example);

    /** Completes once the watches are sure to follow those spellings. */
    CompletableFuture<?> noteSpellings(List<Spelling> used);

    /** Completes once this node has every change that was made before the call. */
    CompletableFuture<?> refresh();

    /** Null removes the mapping. */
    CompletableFuture<?> setMapping(String name, @Nullable String text, Author author);

    /** Null removes the list. */
    CompletableFuture<?> setAssets(@Nullable String csv, Author author);
  }

  /** Names realms in the accounts of logs. Each call returns the whole table. */
  interface Realms {
    /** The newest table that this node has heard of. It asks nobody. */
    Realm.Table known();

    /** The same, as it would be if these realms were reserved. */
    Realm.Table knownWith(List<String> newRealms);

    /** Keeps names for a batch's new realms, until {@link #claim} or {@link #release}. */
    CompletableFuture<Realm.Table> reserve(long reservation, List<String> realms);

    CompletableFuture<Realm.Table> claim(long reservation, String sender);

    CompletableFuture<Realm.Table> release(long reservation);

    CompletableFuture<Realm.Table> list();

    CompletableFuture<Realm.Table> set(String realm, String name, Author author);

    CompletableFuture<Realm.Table> remove(String realm, Author author);
  }

  /** Hands out the stored links at one watermark, and takes them in again. */
  interface Backups {
    /** Begins a backup, once the audit log has recorded it. */
    CompletableFuture<Backup> begin(String by);

    CompletableFuture<Backup.Page> page(
        int shard, long from, long to, long watermark, long metadataVersion);

    /** Saves a page's links, once for each stream and sequence. */
    CompletableFuture<Receipt> restore(String stream, long sequence, byte[] page, String by);

    CompletableFuture<Job> restore(Backup.Mute mute, Author author);
  }
}
