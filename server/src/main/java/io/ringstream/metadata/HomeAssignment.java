package io.ringstream.metadata;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The homes of one ring epoch, and the sizes of its rounds and eras.
 *
 * @param hosts for each partition, the replica that holds its memtables
 * @param avoided the nodes that are silent or hold up rounds. They feed a window only if no other
 *     replica can.
 * @param stageCapacity that of the node with the least memory
 */
public record HomeAssignment(List<Host> hosts, List<Integer> avoided, int stageCapacity) {
  /** One builds, one retires, one is about to be freed, and one has been opened ahead of time. */
  public static final int MAX_STAGES = 4;

  private static final int MAX_ROUND_LINKS_PER_NODE = 65_536;
  private static final int MIN_LINKS = 32;

  /**
   * A node's share of an era is then 256,000 links with 2 GB of memory: half a second of replay,
   * and a memtable of up to 29 MB.
   */
  private static final int BLOCKS_PER_ERA_LINK = 8;

  /** {@code incarnation} is the run of the node's process; once that ends, so do its memtables. */
  public record Host(int node, long incarnation) {}

  public int node(int partition) {
    return hosts.get(partition).node();
  }

  public List<Integer> nodes() {
    return hosts.stream().map(Host::node).distinct().sorted().toList();
  }

  public List<Integer> partitionsOf(Host host) {
    return IntStream.range(0, hosts.size())
        .filter(partition -> hosts.get(partition).equals(host))
        .boxed()
        .toList();
  }

  public HomeAssignment avoiding(List<Integer> nodes) {
    return new HomeAssignment(hosts, nodes, stageCapacity);
  }

  /** An era should end after this many links. */
  public long eraLinks() {
    return Math.max(MIN_LINKS, (long) nodes().size() * stageCapacity / BLOCKS_PER_ERA_LINK);
  }

  /** The most links that one round may have. */
  public int roundLinks() {
    long most = Math.min((long) nodes().size() * MAX_ROUND_LINKS_PER_NODE, stageCapacity * 3L / 4);
    return (int) Math.max(MIN_LINKS, Math.min(most, eraLinks()));
  }

  /**
   * A builder seals only between rounds. So beyond its capacity it needs room for one more, which
   * it seldom touches.
   */
  public int stageBlocks() {
    return stageCapacity + 2 * roundLinks() + 2;
  }
}
