package io.ringstream.metadata;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The homes of one ring epoch, and the sizes of its rounds and eras.
 *
 * @param hosts for each partition, the home with which the epoch began. The sizes go by these.
 * @param avoided the nodes that are silent or hold up rounds. They feed a window only if no other
 *     replica can.
 * @param stageCapacity that of the node with the least memory
 * @param memtableNames the room of a home that has an even share of the partitions, without those
 *     for which it stands by
 * @param lineup null if the homes have no standbys and never change: in a view, and below feature
 *     level 3
 * @param wanted for each partition, the home and the standby towards which the head changes the
 *     lineup
 */
public record HomeAssignment(
    List<Host> hosts,
    List<Integer> avoided,
    int stageCapacity,
    int memtableNames,
    @Since(FeatureLevels.THIRD) @Nullable HomeLineup lineup,
    @Since(FeatureLevels.THIRD) List<List<Host>> wanted) {
  /** One builds, one retires, one is about to be freed, and one has been opened ahead of time. */
  public static final int MAX_STAGES = 4;

  private static final int MAX_ROUND_LINKS_PER_NODE = 65_536;

  /** Only its replicas can feed a shard's links. */
  public static final int MAX_ROUND_LINKS_PER_SHARD =
      ClusterMetadata.REPLICAS * MAX_ROUND_LINKS_PER_NODE;

  private static final int MIN_ROUND_LINKS = 64;
  private static final int MIN_ERA_NAMES = 8;

  /**
   * With little memory, a round may be this many times as large as usual, up to so many links. If
   * its names all turn out to be new, they take 16 MB over all homes.
   */
  private static final int MAX_STRETCH = 6;

  private static final int MAX_STRETCHED_LINKS = 131_072;

  /** A request costs as much as relaying this many links' claims. It means from 16 nodes on. */
  private static final int GRID_LINKS_PER_PAIR = 4_096;

  /** A node replays this many links of known names in under half a second. */
  private static final long ERA_LINKS_PER_NODE = 524_288;

  /** A name takes twice the memory in a memtable that a block takes in a stage. */
  public static final int BLOCKS_PER_NAME = 2;

  private static final long NAME_BYTES = 60;

  /** {@code incarnation} is the run of the node's process; once that ends, so do its memtables. */
  public record Host(int node, long incarnation) {}

  public HomeAssignment(
      List<Host> hosts, List<Integer> avoided, int stageCapacity, int memtableNames) {
    this(hosts, avoided, stageCapacity, memtableNames, null, List.of());
  }

  /** The partition's home, as far as the metadata knows. */
  public Host host(int partition) {
    return lineup == null ? hosts.get(partition) : lineup.home(partition).host();
  }

  public int node(int partition) {
    return host(partition).node();
  }

  public List<Integer> nodesByPartition() {
    return IntStream.range(0, hosts.size()).mapToObj(this::node).toList();
  }

  /** The same throughout the ring epoch. */
  public int nodeCount() {
    return (int) hosts.stream().mapToInt(Host::node).distinct().count();
  }

  /** Homes without standbys count as a lineup that never changes. */
  public HomeLineup copies() {
    return lineup != null ? lineup : HomeLineup.first(hosts.stream().map(List::of).toList(), 0);
  }

  /** Those that keep names or are about to, some of them several times. */
  public Stream<Host> involvedHosts() {
    return Stream.concat(wanted.stream().flatMap(List::stream), copies().hosts().stream());
  }

  /** Whether that node has the partition's names of that era in memory, and so writes their run. */
  public boolean keeps(int node, int partition, int era) {
    return lineup == null
        ? node(partition) == node
        : lineup.partitions().get(partition).stream()
            .anyMatch(copy -> copy.node() == node && copy.firstEra() <= era);
  }

  /** Whether it has those of the present era. */
  public boolean keeps(int node, int partition) {
    return keeps(node, partition, Integer.MAX_VALUE);
  }

  public HomeAssignment avoiding(List<Integer> nodes) {
    return new HomeAssignment(hosts, nodes, stageCapacity, memtableNames, lineup, wanted);
  }

  public HomeAssignment with(HomeLineup next) {
    return new HomeAssignment(hosts, avoided, stageCapacity, memtableNames, next, wanted);
  }

  public HomeAssignment wanting(List<List<Host>> pairs) {
    return new HomeAssignment(hosts, avoided, stageCapacity, memtableNames, lineup, pairs);
  }

  public boolean hasTwiceTheRoomOf(HomeAssignment other) {
    return stageCapacity >= 2L * other.stageCapacity || memtableNames >= 2L * other.memtableNames;
  }

  /** An era should end after this many links, which bounds the replay after a failure. */
  public long eraLinks() {
    return nodeCount() * ERA_LINKS_PER_NODE;
  }

  /** An era should also end after this many new names, which bounds the memtables. */
  public long eraNames() {
    return Math.max(MIN_ERA_NAMES, (long) nodeCount() * memtableNames / MAX_STAGES);
  }

  /** No round begins while the unretired eras have this many names. */
  public long unretiredNames() {
    return (MAX_STAGES - 1) * eraNames();
  }

  /**
   * The room in that host's memtable: the unretired names of its partitions, and an era for the
   * last round and for a home that lags. Where homes change, it is that of an even share.
   */
  public int memtableRoom(Host host) {
    long all = MAX_STAGES * eraNames();
    return (int)
        (lineup == null
            ? all * Collections.frequency(hosts, host) / hosts.size()
            : all * Math.min(2, nodeCount()) / nodeCount());
  }

  /** For an even share of the homes. An even share of the standbys takes as much again. */
  public long memtableBytes() {
    return memtableNames * NAME_BYTES;
  }

  /** The most links of a round whose names may all be new. */
  public int roundLinks() {
    long most = Math.min((long) nodeCount() * MAX_ROUND_LINKS_PER_NODE, stageCapacity * 3L / 2);
    return (int) Math.max(MIN_ROUND_LINKS, Math.min(most, eraNames()));
  }

  /**
   * The most links of any round. Known names take no room, and a slow network needs large rounds.
   */
  public int stretchedRoundLinks() {
    int most = Math.min(MAX_STRETCHED_LINKS, nodeCount() * MAX_ROUND_LINKS_PER_NODE);
    return Math.max(roundLinks(), Math.min(most, MAX_STRETCH * roundLinks()));
  }

  /**
   * Whether even a full round has so little for each pair of nodes that relays should combine it.
   */
  public boolean usesGrid() {
    return nodeCount() >= 4 && roundLinks() / nodeCount() / nodeCount() <= GRID_LINKS_PER_PAIR;
  }

  /**
   * A builder seals only between rounds. So beyond its capacity it needs room for one more, which
   * it seldom touches.
   */
  public int stageBlocks() {
    return stageCapacity + 2 * stretchedRoundLinks() + 2;
  }
}
