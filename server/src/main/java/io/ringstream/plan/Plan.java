package io.ringstream.plan;

import io.ringstream.api.Order;
import io.ringstream.config.Member;
import io.ringstream.config.MemoryBudget;
import io.ringstream.forest.Label;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Stored;
import io.ringstream.predicate.LinkPredicate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the cluster's arrangement.
 *
 * @param key the secret under which names are fingerprinted
 * @param draining members that are to hold nothing, so that they can be removed
 * @param removed former members, whose ids are never given again, for they might come back
 * @param serving the generation that answers
 * @param building the generation that the running order needs, or that replaces a lost forest
 * @param lastGenerationId the highest id that a generation has had
 * @param orders by number: all after the retired ones, and the few of those that still matter
 * @param retiredOrders how many of the first orders every member has purged and has in its history
 * @param holds by id
 * @param slow members that lag behind their peers, from which work is kept away
 * @param upgradedMillis when the cluster began to record the arrival of links, so older links count
 *     as received then; 0 until control has set it, in its first round
 */
@Stored
public record Plan(
    long version,
    Label key,
    List<Member> members,
    List<Integer> draining,
    List<Integer> removed,
    Placement control,
    List<Placement> shards,
    Generation serving,
    @Nullable Generation building,
    long lastGenerationId,
    List<Directive> orders,
    int retiredOrders,
    Map<String, StandingHold> holds,
    Map<String, StandingPolicy> policies,
    Keyring keyring,
    List<SlowNode> slow,
    long upgradedMillis) {

  /** The number of control's group; each shard's group has the shard's number. */
  public static final int CONTROL_GROUP = -1;

  public static final int COPIES = 3;

  /**
   * Control is founded with three members, and grows to so many if there are nodes enough. Any four
   * of five can start again after a power cut, even if one of their disks is an old copy.
   */
  private static final int CONTROL_COPIES = 5;

  private static final int MAX_STAGES_IN_MEMORY = 16;

  public Plan {
    // Plans saved by version 0.1 lack this field.
    slow = slow == null ? List.of() : slow;
  }

  /** A new cluster: one shard a founder, led by it and copied to the next two. */
  public static Plan founding(List<Member> founders, Label key) {
    List<Placement> shards =
        IntStream.range(0, founders.size())
            .mapToObj(first -> foundingPlacement(founders, first))
            .toList();
    return new Plan(
        1,
        key,
        founders,
        List.of(),
        List.of(),
        foundingPlacement(founders, 0),
        shards,
        Generation.empty(1, 0, shards.size()),
        null,
        1,
        List.of(),
        0,
        Map.of(),
        Map.of(),
        Keyring.EMPTY,
        List.of(),
        0);
  }

  public static Placement foundingPlacement(List<Member> founders, int first) {
    List<Integer> ids = founders.stream().map(Member::id).sorted().toList();
    return Placement.at(
        IntStream.range(0, Math.min(COPIES, ids.size()))
            .mapToObj(i -> ids.get((first + i) % ids.size()))
            .toList());
  }

  public Placement placement(int group) {
    return group == CONTROL_GROUP ? control : shards.get(group);
  }

  /** Control's group, and then every shard's. */
  public List<Integer> groups() {
    return IntStream.range(CONTROL_GROUP, shards.size()).boxed().toList();
  }

  public Optional<Member> member(int id) {
    return members.stream().filter(member -> member.id() == id).findFirst();
  }

  /** What to tell an operator of a node that is no member. */
  public String whyOutside(int id) {
    return removed.contains(id)
        ? "Node %d has been removed from the cluster, and serves nothing: stop it for good."
            .formatted(id)
        : "Node %d is not a member yet, and serves nothing: run \"ringstream nodes add %d\"."
            .formatted(id, id);
  }

  public List<Integer> memberIds() {
    return members.stream().map(Member::id).toList();
  }

  /** How many members a group grows to. Four would stop in an even split, so control skips it. */
  public int wantedCopies(int group) {
    int workers = workers().size();
    return group == CONTROL_GROUP && workers >= CONTROL_COPIES
        ? CONTROL_COPIES
        : Math.min(COPIES, workers);
  }

  /** The members that may be given copies and stages. */
  public List<Integer> workers() {
    return memberIds().stream().filter(id -> !draining.contains(id)).toList();
  }

  public boolean isSlow(int node) {
    return slow.stream().anyMatch(lagging -> lagging.node() == node);
  }

  /** The same nodes in the same order, except that the slow ones come last. */
  public List<Integer> slowLast(List<Integer> nodes) {
    return slow.isEmpty()
        ? nodes
        : nodes.stream().sorted(Comparator.comparing(this::isSlow)).toList();
  }

  /**
   * The most stages that one generation may have in memory. Both generations fit even when a node
   * is lost. A ring gets this long only while stages seal faster than they retire.
   */
  public int maxStages() {
    int each = MemoryBudget.STAGES_PER_NODE / 2;
    return Math.clamp((long) each * (workers().size() - 1), each, MAX_STAGES_IN_MEMORY);
  }

  /** Whether the generation being built is to replace a lost forest, and belongs to no order. */
  public boolean isReplacingForest() {
    return building != null && building.ordersThrough() == serving.ordersThrough();
  }

  /** Starts a new generation in place of any that is being built. No id is ever used twice. */
  public Plan building(int ordersThrough) {
    long id = withGenerations(serving, building).lastGenerationId + 1;
    return withGenerations(serving, Generation.empty(id, ordersThrough, shards.size()));
  }

  public List<Generation> generations() {
    return building == null ? List.of(serving) : List.of(serving, building);
  }

  public Optional<Generation> generation(long id) {
    return generations().stream().filter(generation -> generation.id() == id).findFirst();
  }

  /** The generation, if that is still its layout. */
  public Optional<Generation> generation(LayoutId layout) {
    return generation(layout.generation())
        .filter(generation -> generation.layout() == layout.layout());
  }

  /** How many orders have ever been placed, which is the number of the last. */
  public int placedOrders() {
    return orders.isEmpty() ? retiredOrders : Math.max(retiredOrders, orders.getLast().number());
  }

  /** The orders numbered above {@code after}, up to {@code through}, that the plan still has. */
  public List<Directive> orders(int after, int through) {
    return orders.stream()
        .filter(order -> order.number() > after && order.number() <= through)
        .toList();
  }

  /** The order that is running, or is the next to run. */
  public Optional<Directive> currentOrder() {
    return orders.stream().filter(order -> !order.hasEnded()).findFirst();
  }

  /** How many of the first orders have ended, one way or another. */
  public int endedOrders() {
    return ordersBefore(order -> !order.hasEnded());
  }

  /**
   * How many of the first orders had ended by that watermark, which this plan must have seen.
   *
   * @throws PeerFailure if a retired order took effect after that watermark; see {@link #cutAfter}
   */
  public int ordersInEffectAt(long watermark) {
    int count =
        ordersBefore(
            order ->
                !order.hasEnded()
                    || (order.state() instanceof Directive.Done done
                        && done.watermark() > watermark));
    if (count < retiredOrders) {
      throw PeerFailure.declined("too many orders have taken effect since watermark " + watermark);
    }
    return count;
  }

  private int ordersBefore(Predicate<Directive> first) {
    return orders.stream()
        .filter(first)
        .mapToInt(order -> order.number() - 1)
        .findFirst()
        .orElseGet(this::placedOrders);
  }

  /**
   * The first cut that took effect after that watermark. A copy purges only cuts that its plan has
   * as done, so whoever has read links for that watermark asks this afterwards. A retired order of
   * any kind counts as a cut, because links can no longer be read as they were before it.
   */
  public Optional<Directive> cutAfter(long watermark) {
    return orders.stream()
        .filter(
            order ->
                (order.kind() == Order.Kind.CUT || order.number() <= retiredOrders)
                    && order.state() instanceof Directive.Done done
                    && done.watermark() > watermark)
        .findFirst();
  }

  /** The number of the last cut that has been declared purged, or else 0. */
  public int lastPurgedCut() {
    return orders.reversed().stream()
        .filter(order -> order.state() instanceof Directive.Done done && done.purged())
        .mapToInt(Directive::number)
        .findFirst()
        .orElse(0);
  }

  /** How many of the first orders will never change again. */
  public int settledOrders() {
    return ordersBefore(order -> !order.isSettled());
  }

  /**
   * The mutes in force in a generation that is built for the first {@code ordersThrough} orders.
   */
  public List<Directive> mutes(int ordersThrough) {
    var inForce = new LinkedHashMap<String, Directive>();
    for (Directive order : orders(0, ordersThrough)) {
      if (order.counts() && order.kind() == Order.Kind.MUTE) {
        inForce.put(order.terms().id(), order);
      } else if (order.counts() && order.kind() == Order.Kind.UNMUTE) {
        inForce.remove(order.terms().id());
      }
    }
    return List.copyOf(inForce.values());
  }

  /** How far the shard had got at the scope of the last retired order that took effect. */
  public long retiredEnd(int shard) {
    return lastDone(retiredOrders).map(order -> order.positions()[shard]).orElse(0L);
  }

  /**
   * Without the first so many orders, except those that are still needed: the mutes in force, the
   * last order that took effect, the last purged cut, and each policy's latest cuts.
   */
  public Plan retiring(int through) {
    var needed = new HashSet<Integer>(Set.of(lastPurgedCut()));
    mutes(through).forEach(mute -> needed.add(mute.number()));
    lastDone(through).ifPresent(order -> needed.add(order.number()));
    for (String name : policies.keySet()) {
      cutsOfPolicy(name).reversed().stream()
          .limit(StandingPolicy.REMEMBERED_CUTS)
          .forEach(cut -> needed.add(cut.number()));
    }
    return withOrders(
        orders.stream()
            .filter(order -> order.number() > through || needed.contains(order.number()))
            .toList(),
        through);
  }

  private Optional<Directive> lastDone(int through) {
    return orders(0, through).reversed().stream().filter(Directive::counts).findFirst();
  }

  /** Whether the order leaves the groups as they are: a tagging, unless a mute depends on tags. */
  public boolean leavesGroupsAlone(Directive order) {
    return order.kind() == Order.Kind.TAGGING
        && mutes(order.number() - 1).stream()
            .noneMatch(mute -> LinkPredicate.of(mute.terms().formula()).readsTags());
  }

  public Plan withVersion(long next) {
    return new Plan(
        next,
        key,
        members,
        draining,
        removed,
        control,
        shards,
        serving,
        building,
        lastGenerationId,
        orders,
        retiredOrders,
        holds,
        policies,
        keyring,
        slow,
        upgradedMillis);
  }

  public Plan withMembers(List<Member> all, List<Integer> leaving) {
    Stream<Integer> leftOut =
        memberIds().stream().filter(id -> all.stream().noneMatch(member -> member.id() == id));
    List<Integer> gone = Stream.concat(removed.stream(), leftOut).toList();
    return new Plan(
        version,
        key,
        all,
        leaving,
        gone,
        control,
        shards,
        serving,
        building,
        lastGenerationId,
        orders,
        retiredOrders,
        holds,
        policies,
        keyring,
        slow,
        upgradedMillis);
  }

  public Plan withPlacement(int group, Placement placement) {
    var changed = new ArrayList<>(shards);
    if (group != CONTROL_GROUP) {
      changed.set(group, placement);
    }
    return new Plan(
        version,
        key,
        members,
        draining,
        removed,
        group == CONTROL_GROUP ? placement : control,
        List.copyOf(changed),
        serving,
        building,
        lastGenerationId,
        orders,
        retiredOrders,
        holds,
        policies,
        keyring,
        slow,
        upgradedMillis);
  }

  public Plan withGenerations(Generation answering, @Nullable Generation next) {
    return new Plan(
        version,
        key,
        members,
        draining,
        removed,
        control,
        shards,
        answering,
        next,
        Math.max(lastGenerationId, next == null ? answering.id() : next.id()),
        orders,
        retiredOrders,
        holds,
        policies,
        keyring,
        slow,
        upgradedMillis);
  }

  /** Replaces the generation that has the same id. */
  public Plan with(Generation changed) {
    return changed.id() == serving.id()
        ? withGenerations(changed, building)
        : withGenerations(serving, changed);
  }

  public Plan withOrders(List<Directive> all) {
    return withOrders(all, retiredOrders);
  }

  private Plan withOrders(List<Directive> all, int retired) {
    return new Plan(
        version,
        key,
        members,
        draining,
        removed,
        control,
        shards,
        serving,
        building,
        lastGenerationId,
        List.copyOf(all),
        retired,
        holds,
        policies,
        keyring,
        slow,
        upgradedMillis);
  }

  /** Replaces the order that has the same number, or adds the next one. */
  public Plan with(Directive order) {
    var all = new ArrayList<>(orders);
    if (order.number() > placedOrders()) {
      all.add(order);
    } else {
      all.replaceAll(known -> known.number() == order.number() ? order : known);
    }
    return withOrders(all);
  }

  /** The latest cuts that the policy of that name, or an earlier one, has ordered. */
  public List<Directive> cutsOfPolicy(String name) {
    String author = StandingPolicy.author(name);
    return orders.stream().filter(order -> order.terms().by().equals(author)).toList();
  }

  public Plan withPolicies(Map<String, StandingPolicy> all) {
    return new Plan(
        version,
        key,
        members,
        draining,
        removed,
        control,
        shards,
        serving,
        building,
        lastGenerationId,
        orders,
        retiredOrders,
        holds,
        all,
        keyring,
        slow,
        upgradedMillis);
  }

  public Plan withUpgradedMillis(long millis) {
    return new Plan(
        version,
        key,
        members,
        draining,
        removed,
        control,
        shards,
        serving,
        building,
        lastGenerationId,
        orders,
        retiredOrders,
        holds,
        policies,
        keyring,
        slow,
        millis);
  }

  public Plan withKeyring(Keyring tokens) {
    return new Plan(
        version,
        key,
        members,
        draining,
        removed,
        control,
        shards,
        serving,
        building,
        lastGenerationId,
        orders,
        retiredOrders,
        holds,
        policies,
        tokens,
        slow,
        upgradedMillis);
  }

  public Plan withHolds(Map<String, StandingHold> all) {
    return new Plan(
        version,
        key,
        members,
        draining,
        removed,
        control,
        shards,
        serving,
        building,
        lastGenerationId,
        orders,
        retiredOrders,
        all,
        policies,
        keyring,
        slow,
        upgradedMillis);
  }

  public Plan withSlow(List<SlowNode> lagging) {
    return new Plan(
        version,
        key,
        members,
        draining,
        removed,
        control,
        shards,
        serving,
        building,
        lastGenerationId,
        orders,
        retiredOrders,
        holds,
        policies,
        keyring,
        List.copyOf(lagging),
        upgradedMillis);
  }
}
