package io.ringstream.ring.head;

import static com.google.common.base.Preconditions.checkState;

import io.ringstream.home.Attempt;
import io.ringstream.home.HomeRoutes;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.HomeAssignment.Host;
import io.ringstream.metadata.HomeLineup;
import io.ringstream.metadata.HomeLineup.Copy;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The head's {@link HomeLineup}, which it changes only while no attempt is under way. It has no
 * clock and sends nothing.
 *
 * <p>A round ends only when every copy in the lineup has its binds. So a copy may leave at any
 * time, and a standby may take its place. A copy joins only at the start of an era, and is
 * <i>whole</i> once all earlier eras have retired. Only a whole copy is ever a home.
 */
final class HomeCopies {
  /** The hosts outside the lineup that have a new, empty home for it. */
  private final Set<Host> opened = new HashSet<>();

  private final Set<Integer> leftOut = new HashSet<>();
  private final boolean isFixed;
  private HomeLineup lineup;

  private long sentVersion = -1;
  private HomeLineup safe;
  private int wholeFrom;
  private HomeRoutes routes;
  private List<Host> hosts;
  private List<List<Host>> wanted;
  private int retired;

  private int era;

  /** Spares the usual round the work of comparing the lineup with the wanted one. */
  private boolean hasNews = true;

  HomeCopies(HomeAssignment homes, int retired) {
    this.isFixed = homes.lineup() == null;
    this.lineup = homes.copies();
    this.safe = lineup;
    this.routes = HomeRoutes.of(lineup);
    this.hosts = lineup.hosts();
    this.wanted = homes.wanted();
    this.retired = retired;
  }

  HomeLineup lineup() {
    return lineup;
  }

  /** A new head goes on with the builder's lineup, under a version above all of earlier heads. */
  void resume(HomeLineup ofBuilder, long version) {
    safe = ofBuilder;
    adopt(new HomeLineup(version, ofBuilder.partitions()));
  }

  /**
   * No new head would go back before this lineup. Only such a one may enter the metadata, or have a
   * host that it lacks emptied.
   */
  HomeLineup safeLineup() {
    return safe;
  }

  boolean isUnsent() {
    return !isFixed && lineup.version() > sentVersion;
  }

  /** The lineup for the next ring message, if that needs one. A new builder always does. */
  @Nullable HomeLineup takeForRing(boolean opensBuilder) {
    if (isFixed || !(opensBuilder || isUnsent())) {
      return null;
    }
    sentVersion = lineup.version();
    return lineup;
  }

  void builderHas(HomeLineup returned) {
    hasNews |= returned.version() > safe.version();
    safe = returned;
  }

  /** The same object for as long as the lineup stays. */
  HomeRoutes routes() {
    return routes;
  }

  /** That attempt, with the present lineup. */
  Attempt named(Attempt attempt) {
    return isFixed ? attempt : attempt.with(lineup.version(), wholeFrom, routes);
  }

  List<Integer> nodesInService() {
    return hosts.stream().map(Host::node).toList();
  }

  /** Takes a later version of the metadata. */
  void update(HomeAssignment homes) {
    hasNews |= !wanted.equals(homes.wanted());
    wanted = homes.wanted();
  }

  void reconsider() {
    hasNews = true;
  }

  /** Whether every partition has a whole copy on some other node. */
  boolean canDoWithout(Set<Integer> nodes) {
    return lineup.partitions().stream()
        .allMatch(
            copies ->
                copies.stream().anyMatch(it -> it.isWhole(retired) && !nodes.contains(it.node())));
  }

  /** Standbys take over from that node, which stays out until it {@link #mayReturn}. */
  void leaveOut(int node) {
    checkState(canDoWithout(Set.of(node)), "node %s has the only whole copy of a partition", node);
    leftOut.add(node);
    opened.removeIf(host -> host.node() == node);
    change(partition -> copies(partition).stream().filter(it -> it.node() != node).toList());
  }

  void mayReturn(int node) {
    hasNews |= leftOut.remove(node);
  }

  /**
   * The hosts that cannot join until they have been {@link #opened}. Letters go to nodes, so a node
   * that has restarted must first have left the lineup.
   */
  List<Host> unopened() {
    if (safe.version() < lineup.version()) {
      return List.of();
    }
    return wanted.stream()
        .flatMap(List::stream)
        .distinct()
        .filter(host -> !leftOut.contains(host.node()) && !opened.contains(host))
        .filter(host -> hosts.stream().noneMatch(it -> it.node() == host.node()))
        .toList();
  }

  /** Notes that the host has dropped all that it had, and refuses all earlier lineups. */
  void opened(Host host) {
    hasNews |= opened.add(host);
  }

  /** Whether a copy waits for the next era. */
  boolean awaitsEra() {
    return IntStream.range(0, wanted.size())
        .anyMatch(partition -> !joined(partition, copies(partition)).equals(copies(partition)));
  }

  /**
   * Takes a step towards the wanted lineup. Returns false if nothing has happened since the last
   * call.
   *
   * @param isEmpty whether no round of that era has ended
   */
  boolean advance(int eraNow, boolean isEmpty, int retiredNow) {
    if (isFixed || (!hasNews && eraNow == era && retiredNow == retired)) {
      return false;
    }
    era = eraNow;
    retired = retiredNow;
    hasNews = false;
    change(partition -> isEmpty ? joined(partition, switched(partition)) : switched(partition));
    return true;
  }

  /**
   * Lets the standby serve if it is the better one, and then drops a standby that is not wanted.
   */
  private List<Copy> switched(int partition) {
    List<Copy> copies = copies(partition);
    if (copies.size() == 1) {
      return copies;
    }
    boolean swaps =
        copies.getLast().isWhole(retired)
            && rank(partition, copies.getLast()) < rank(partition, copies.getFirst());
    List<Copy> next = swaps ? List.copyOf(copies.reversed()) : copies;
    return rank(partition, next.getLast()) == Integer.MAX_VALUE ? List.of(next.getFirst()) : next;
  }

  private List<Copy> joined(int partition, List<Copy> copies) {
    Copy home = copies.getFirst();
    return copies.size() > 1
        ? copies
        : wanted.get(partition).stream()
            .filter(host -> host.node() != home.node() && mayJoin(host))
            .findFirst()
            .map(host -> List.of(home, new Copy(host, era)))
            .orElse(copies);
  }

  private boolean mayJoin(Host host) {
    return !leftOut.contains(host.node()) && (opened.contains(host) || hosts.contains(host));
  }

  private int rank(int partition, Copy copy) {
    int place = wanted.get(partition).indexOf(copy.host());
    return place < 0 ? Integer.MAX_VALUE : place;
  }

  private List<Copy> copies(int partition) {
    return lineup.partitions().get(partition);
  }

  private void change(IntFunction<List<Copy>> copiesOf) {
    List<List<Copy>> next =
        IntStream.range(0, lineup.partitions().size()).mapToObj(copiesOf).toList();
    if (!next.equals(lineup.partitions())) {
      adopt(new HomeLineup(lineup.version() + 1, next));
    }
  }

  private void adopt(HomeLineup next) {
    lineup = next;
    routes = HomeRoutes.of(lineup);
    hosts = lineup.hosts();
    hosts.forEach(opened::remove);
    wholeFrom =
        next.partitions().stream()
            .mapToInt(copies -> copies.getFirst().firstEra())
            .max()
            .orElseThrow();
    hasNews = true;
  }
}
