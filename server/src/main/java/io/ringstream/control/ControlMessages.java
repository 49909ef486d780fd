package io.ringstream.control;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Order;
import io.ringstream.api.Policy;
import io.ringstream.api.Roll;
import io.ringstream.api.Status;
import io.ringstream.api.Token;
import io.ringstream.config.Member;
import io.ringstream.consensus.EntryId;
import io.ringstream.net.Request;
import io.ringstream.net.Request.Done;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Directive;
import io.ringstream.plan.History;
import io.ringstream.plan.HistoryLog;
import io.ringstream.plan.Keyring;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Revision;
import io.ringstream.plan.StandingHold;
import io.ringstream.plan.StandingPolicy;
import io.ringstream.plan.Terms;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that can be asked of control's leader. Each request is harmless to repeat. */
public final class ControlMessages {
  private ControlMessages() {}

  /** A user's word. It must not come so late that it undoes the next, such as a revocation. */
  interface Change<R> extends Request<R> {
    @Override
    default boolean mayDetour() {
      return false;
    }
  }

  /** From every node. The reply waits a moment, unless the plan is newer than the node's. */
  public record Heartbeat(Member node, int settledOrders, Vitals vitals) implements Request<News> {}

  public record News(@Nullable Revision revision, Set<Integer> ready) {}

  /** To any node, from one that cannot find control: is there a plan newer than that version? */
  public record AskPlan(long knownVersion, int settledOrders) implements Request<Hearsay> {}

  /** {@code configured} are the members in the settings of the node that was asked. */
  public record Hearsay(@Nullable Revision revision, Set<Integer> configured) {}

  /** Makes a node a working member, at the address in its heartbeats. */
  public record Admit(int node, String by) implements Change<Roll> {}

  public record Drain(int node, String by) implements Change<Roll> {}

  public record Remove(int node, String by) implements Change<Roll> {}

  public record AskRoll() implements Request<Roll> {}

  /**
   * From a shard's leader. The reply comes once a watermark covers {@code end}.
   *
   * @param entry a committed entry of its log, at or after those that the other figures come from
   */
  public record Reached(
      int node, int shard, long end, long stampedThrough, EntryId entry, long waitingLinks)
      implements Request<Covered> {}

  /**
   * The watermarks that a shard has yet to store, and leave to go on.
   *
   * @param end how far watermarks cover the shard
   * @param creditLinks how many more it may take before it reports again
   */
  public record Covered(long end, List<Stamp> stamps, long creditLinks, boolean diskFull) {}

  /**
   * From a head. If {@code fresh}, the reply is at least as new as anything decided before the
   * request arrived; otherwise it waits a moment for a watermark beyond {@code known}.
   *
   * @param progress the last point that has been round, if any has
   * @param stoodAt the last such point that was a watermark
   */
  public record Poll(
      LayoutId layout, @Nullable Checkpoint progress, long stoodAt, long known, boolean fresh)
      implements Request<Horizon> {}

  /**
   * The newest watermark, and what the generation that asked is at that watermark.
   *
   * @param leaders for each shard, a node that surely has its links
   * @param epochs for each shard, the epoch that a copy must have reached to be read at these
   *     positions
   */
  public record Horizon(
      long watermark,
      long[] positions,
      int[] leaders,
      int[] epochs,
      Role role,
      long floor,
      long planVersion) {}

  public enum Role {
    SERVING,
    BUILDING,
    SUPERSEDED
  }

  /** From a builder that has sealed: open the stage after it. It is refused until there is room. */
  public record Extend(LayoutId layout, int stage) implements Request<Done> {}

  /** A parcel was lost, perhaps by the fault of {@code suspect}. */
  public record Broken(LayoutId layout, int suspect) implements Request<Done> {}

  /** No usable copy of a stage is within reach of its host, so far. */
  public record Lost(LayoutId layout) implements Request<Done> {}

  /** For a cut, {@code holds} are the predicates that were compiled into its terms, by id. */
  public record Place(Terms terms, Map<String, String> holds, History.Lookup earlier)
      implements Change<Orders> {}

  public record Withdraw(
      Order.Kind kind, String id, String by, long atMillis, History.Lookup earlier)
      implements Change<Orders> {}

  /** One order, or without an id those of that kind that are not retired. */
  public record Find(Order.Kind kind, @Nullable String id, History.Lookup earlier)
      implements Request<Orders> {}

  /** Orders, with how many are retired and how far the running one has got. */
  public record Orders(
      List<Directive> orders, int retired, double progress, @Nullable Long secondsLeft) {}

  public record SetPolicy(String id, Policy policy, String by, long atMillis)
      implements Change<Policies> {}

  public record RemovePolicy(String id, String by) implements Change<Policies> {}

  public record ListPolicies() implements Request<Policies> {}

  public record Policies(Map<String, StandingPolicy> policies) {}

  public record SetHold(String id, String keep, int bytes, String by, long atMillis)
      implements Change<HoldList> {}

  public record LiftHold(String id, String by) implements Change<HoldList> {}

  public record ListHolds() implements Request<HoldList> {}

  public record HoldList(Map<String, StandingHold> holds) {}

  /** Creates a token, gives it a new secret or retires its old one. */
  public record SetToken(Token token) implements Change<Keyring> {}

  /** From a node whose settings name a first token that the plan has never seen. */
  public record OfferToken(Token token) implements Request<Keyring> {}

  public record RevokeToken(String name, String by) implements Change<Keyring> {}

  public record LimitToken(String name, Token.Limits limits, String by)
      implements Change<Keyring> {}

  public record ListTokens() implements Request<Keyring> {}

  public record ReadAudit(long after, int limit) implements Request<AuditPage> {}

  /** The entries up to {@code archived} are only in the nodes' histories. */
  public record AuditPage(List<AuditEntry> entries, long archived) {}

  /** Something that changes nothing, but belongs in the audit log. A retry may record it twice. */
  public record RecordAudit(String by, String action, String subject, String detail)
      implements Request<Done> {}

  /**
   * From every node: it has the first so many orders and audit entries on disk, and asks for more.
   */
  public record PullHistory(int node, long orders, long audit) implements Request<HistoryPage> {}

  /** To any node: the records that follow those in its history. */
  public record CopyHistory(long orders, long audit) implements Request<HistoryPage> {}

  /** If {@code needsPeer}, control no longer has some of the records that come next. */
  public record HistoryPage(
      List<HistoryLog.Entry> orders, List<HistoryLog.Entry> audit, boolean needsPeer) {
    boolean isEmpty() {
      return orders.isEmpty() && audit.isEmpty();
    }
  }

  /** A fresh read of the newest watermark. */
  public record Read() implements Request<Present> {}

  public record Present(long watermark, long[] positions, long planVersion) {}

  /** The status, which is whole only if control has heard from this very run of the asking node. */
  public record AskStatus(int node, long incarnation) implements Request<Status> {}
}
