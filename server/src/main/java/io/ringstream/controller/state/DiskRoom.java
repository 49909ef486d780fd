package io.ringstream.controller.state;

import io.ringstream.api.Policy;
import io.ringstream.controller.protocol.ControllerMessages.Usage;
import io.ringstream.controller.protocol.DiskCredit;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.protocol.NodeReport.ShardSize;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.StoredRestore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shares out among batches and new replicas the room that the nodes' ledgers have left. It first
 * subtracts what only the controller knows to be coming: what a node's replicas of shards and
 * partitions lack, and the forest of the links that are acknowledged and not yet in the directory.
 */
public final class DiskRoom {
  /** One replica of an entity in the directory takes up to 100 bytes, and a cut twice that. */
  private static final long ENTITY_BYTES = 300;

  static final double FOREST_WITH_RESERVE = 3;

  /** Until the ring has seen a link, both of its entities may be new. */
  private static final long LINK_BYTES = 2 * ENTITY_BYTES;

  /** A generous size for one replica of a stored link, with its index. */
  private static final long STORED_LINK_BYTES = 64;

  /** What a node's replicas gain in the week before a cut takes a fifth of them. */
  private static final double GROWTH = 0.25;

  private static final double SHARE_TOLERANCE = 1e-9;

  private static final long LEAST_LINKS_TO_ESTIMATE = 10_000;

  /** About the most that a shard's log holds besides its segments. */
  private static final long LOG_BYTES = 32 << 20;

  /** On a small disk, the links that are under way when a token is refused can take a margin. */
  private static final int MARGINS_IN_LAST_ROOM = 2;

  private final NodeLiveness liveness;
  private final ClusterMetadata metadata;
  private final Map<Integer, Account> accounts = new HashMap<>();
  private final ShardSize[] shardSizes;
  private long linksBesideRestore = Long.MAX_VALUE;

  /**
   * The room between a disk's being short and its being full, of which some is used or promised.
   *
   * @param shardShare the part of all shards of which the disk has a replica
   * @param forestShare the same for the forest
   */
  public record LastRoom(double bytes, double leftBytes, double shardShare, double forestShare) {
    double usedBytes() {
      return bytes - leftBytes;
    }

    double mostBytesOf(DiskCredit batches) {
      return (batches.bytes() + batches.links() * STORED_LINK_BYTES) * shardShare
          + batches.links() * LINK_BYTES * forestShare;
    }
  }

  private enum Extent {
    SHARE,
    WHOLE,
    GREATEST
  }

  private static final class Account {
    final int node;
    final NodeReport.Disk disk;
    long promisedBytes;

    /** Whether it is full, or will be before its replicas have all that they lack. */
    boolean runsOutOfRoom;

    int shards;
    double forestShare;

    Account(int node, NodeReport.Disk disk) {
      this.node = node;
      this.disk = disk;
      this.promisedBytes = disk.reservedBytes();
    }

    double bytesUntilShort() {
      return disk.freeBytes() / (1 - disk.fill()) * (Usage.SHORT_OF_ROOM - disk.fill());
    }

    /** Its fill once it also has what is promised and that many bytes. */
    double fillWith(long bytes) {
      double partOfFree = (double) (promisedBytes + bytes) / Math.max(1, disk.freeBytes());
      return disk.fill() + (1 - disk.fill()) * partOfFree;
    }
  }

  /** Counts no links on their way to the directory, which is enough for placing replicas. */
  public DiskRoom(NodeLiveness liveness, ClusterMetadata metadata) {
    this.liveness = liveness;
    this.metadata = metadata;
    this.shardSizes = new ShardSize[metadata.placements().shards().size()];
    for (int node : metadata.membership().memberIds()) {
      liveness
          .nodeReport(node)
          .ifPresent(report -> accounts.put(node, new Account(node, report.disk())));
    }
    for (int shard = 0; shard < shardSizes.length; shard++) {
      countShard(shard);
    }
    countPartitions(metadata.forests().serving());
    for (Account account : accounts.values()) {
      account.runsOutOfRoom =
          account.disk.full() || account.promisedBytes > account.disk.freeBytes();
    }
  }

  /** Also counts the links on their way to the directory. */
  public static DiskRoom of(
      NodeLiveness liveness, ControllerState state, HeadReportTracker ringProgress) {
    ForestGeneration serving = state.metadata().forests().serving();
    var room = new DiskRoom(liveness, state.metadata());
    room.countRing(
        ringProgress.progress(serving).orElse(state.checkpoint(serving)), state.ledger().saved());
    room.countRestore(state.ledger().saved());
    return room;
  }

  /**
   * A restore has no forest yet whose size could hold sensors back, and no cut can make room. So
   * they get only half of the room that the backup's remaining links will leave.
   */
  private void countRestore(long savedLinks) {
    StoredRestore restore = metadata.restore();
    if (restore == null || !restore.lacksLinks()) {
      return;
    }
    long restored = restore.progress().links();
    long remaining = restore.request().source().links() - restored;
    // Long names need more than LINK_BYTES, so the bytes beyond the usual count like a forest.
    long storedBytes = Stream.of(shardSizes).mapToLong(ShardSize::bytes).sum();
    long linkBytes = restore.request().bytes() / Math.max(1, restore.request().source().links());
    double needed =
        (double) remaining * Math.max(STORED_LINK_BYTES, linkBytes)
            + FOREST_WITH_RESERVE * Math.max(0, storedBytes - savedLinks * STORED_LINK_BYTES);
    long allowed =
        accounts.values().stream()
            .filter(account -> account.shards > 0)
            .mapToDouble(
                account -> (double) account.disk.freeBytes() * shardSizes.length / account.shards)
            .mapToLong(room -> (long) (room - needed) / 2 / LINK_BYTES)
            .min()
            .orElse(Long.MAX_VALUE);
    linksBesideRestore = Math.max(0, allowed - Math.max(0, savedLinks - restored));
  }

  private void countRing(RingCheckpoint reached, long savedLinks) {
    int firstUnretired =
        Math.max(reached.firstStage(), metadata.forests().serving().directory().retired());
    long sealedBlocks =
        IntStream.range(firstUnretired, reached.endStage() - 1).mapToLong(reached::blocks).sum();
    // With homes, a name takes no block.
    long sealedNames =
        IntStream.range(firstUnretired, reached.endStage() - 1)
            .mapToLong(stage -> reached.stages().get(stage - reached.firstStage()).entities())
            .sum();
    // A forest that is built again takes in a whole history, whose links share their entities. Only
    // the links that were admitted since it began have been promised two entities each.
    long firstPromised = Math.max(reached.fed(), metadata.forests().serving().earlierLinks());
    long bytes =
        Math.max(sealedBlocks, sealedNames) * ENTITY_BYTES
            + Math.max(0, savedLinks - firstPromised) * LINK_BYTES;
    accounts.values().forEach(it -> it.promisedBytes += (long) (bytes * it.forestShare));
  }

  /** The size of one complete replica. */
  public long shardBytes(int shard) {
    return shardSizes[shard].bytes();
  }

  /** Whether a disk of that shard takes no more links. */
  public boolean isFull(int shard) {
    return accountsOf(shard).stream().anyMatch(account -> account.disk.full());
  }

  /** The shard's even share of the room, of which other shards have {@code reserved} some. */
  public DiskCredit credit(int shard, DiskCredit reserved) {
    return credit(shard, Extent.SHARE, reserved);
  }

  DiskCredit wholeCredit(int shard, DiskCredit reserved) {
    return credit(shard, Extent.WHOLE, reserved);
  }

  /** What it could take alone, if all writes under way turned out to need no room. */
  public DiskCredit greatestCredit(int shard) {
    return credit(shard, Extent.GREATEST, DiskCredit.NONE);
  }

  /** What that extent of credit takes from the node's free room. */
  private static long adjustment(Account account, Extent extent) {
    return extent == Extent.GREATEST ? 0 : -account.promisedBytes;
  }

  /** Of the disk that has the least of it left. Empty if all have plenty of room, or are full. */
  public Optional<LastRoom> lastRoom() {
    return lastRoom(holders());
  }

  /** The same, among the disks of that shard. */
  public Optional<LastRoom> lastRoom(int shard) {
    return lastRoom(accountsOf(shard).stream());
  }

  private Optional<LastRoom> lastRoom(Stream<Account> among) {
    return among
        .filter(account -> !account.disk.full() && account.disk.fill() < 1)
        .map(this::lastRoomOf)
        .filter(room -> room.leftBytes() < room.bytes())
        .min(Comparator.comparingDouble(room -> room.leftBytes() / room.bytes()));
  }

  private LastRoom lastRoomOf(Account account) {
    long margin = account.disk.marginBytes();
    double freeWhenShort = account.disk.freeBytes() - account.bytesUntilShort();
    return new LastRoom(
        Math.max(freeWhenShort - margin, (double) MARGINS_IN_LAST_ROOM * margin),
        (double) account.disk.freeBytes() - account.promisedBytes - margin,
        (double) account.shards / shardSizes.length,
        account.forestShare);
  }

  /** Among the nodes that hold replicas, since no cut makes room on another. */
  public double highestFill() {
    return holders().mapToDouble(account -> account.disk.fill()).max().orElse(0);
  }

  /**
   * About how many links like the stored ones fit before a disk is short of room, or 0 if too few
   * are stored to tell. It errs on the high side, since it takes the index for a fixed cost.
   */
  public long linksThatFit(long storedLinks) {
    return storedLinks < LEAST_LINKS_TO_ESTIMATE
        ? 0
        : holders()
            .filter(
                account ->
                    account.disk.fill() > 0 && account.disk.fill() < 1 && linkBytes(account) > 0)
            .mapToLong(
                account -> {
                  double more = account.bytesUntilShort();
                  return Math.max(1, (long) (storedLinks * (1 + more / linkBytes(account))));
                })
            .min()
            .orElse(0);
  }

  /**
   * The node with the most replicas by size, if the other disks would be short of room once they
   * had taken those over. Empty if one is short already, or if no replica would be made elsewhere.
   */
  public Optional<Integer> whoseLossLeavesTooLittle() {
    List<Account> all = metadata.membership().workers().stream().map(accounts::get).toList();
    if (all.size() <= ClusterMetadata.REPLICAS
        || all.stream()
            .anyMatch(
                it ->
                    it == null
                        || it.disk.freeBytes() <= 0
                        || it.disk.fill() >= Usage.SHORT_OF_ROOM)) {
      return Optional.empty();
    }
    double room = all.stream().mapToDouble(Account::bytesUntilShort).sum();
    return all.stream()
        .filter(it -> linkBytes(it) > room - it.bytesUntilShort())
        .max(Comparator.comparingDouble(this::linkBytes))
        .map(it -> it.node);
  }

  private double linkBytes(Account account) {
    ForestGeneration serving = metadata.forests().serving();
    return account.disk.shards().stream().mapToLong(ShardSize::bytes).sum()
        + FOREST_WITH_RESERVE
            * IntStream.range(0, serving.directory().partitions().size())
                .mapToLong(partition -> bytesOn(account.node, serving, partition))
                .sum();
  }

  private Stream<Account> holders() {
    return accounts.values().stream().filter(it -> it.shards > 0 || it.forestShare > 0);
  }

  /** Whether the node could take a replica of that shard, and then still take links. */
  public boolean fitsShard(int node, int shard) {
    List<Integer> holders = metadata.placements().placement(shard).holders();
    return holders.contains(node) || fitsReplica(node, withLog(shardSizes[shard].bytes()), holders);
  }

  /**
   * Whether moving that replica would leave a disk short of room under aging, and make it fuller
   * than the one that the replica leaves. Shards can differ in size, and so can disks.
   */
  public boolean setsOffAging(int shard, int from, int to) {
    Account source = accounts.get(from);
    Account target = accounts.get(to);
    if (source == null || target == null) {
      return false;
    }
    double fill = target.fillWith(withLog(shardBytes(shard)));
    return fill > source.fillWith(0) && callsForAging(fill);
  }

  public boolean isOverAgingThreshold(int node) {
    Account account = accounts.get(node);
    return account != null && callsForAging(account.fillWith(0));
  }

  private boolean callsForAging(double fill) {
    return fill >= Usage.SHORT_OF_ROOM
        && metadata.retention().policies().values().stream()
            .anyMatch(it -> it.policy() instanceof Policy.Aging);
  }

  /**
   * A generation that is being built lives on the reserve, which grows only with the serving one.
   */
  public boolean fitsPartition(int node, ForestGeneration generation, int partition) {
    DirectoryAssignment serving = metadata.forests().serving().directory();
    if (generation.id() != metadata.forests().serving().id()) {
      boolean sharesTheWait =
          partition < serving.partitions().size()
              && serving.target(partition).equals(generation.directory().target(partition));
      return !sharesTheWait || fitsPartition(node, metadata.forests().serving(), partition);
    }
    return serving.replicas(partition).contains(node)
        || fitsReplica(
            node,
            (long) (FOREST_WITH_RESERVE * partitionBytes(generation, partition)),
            serving.replicas(partition));
  }

  /**
   * Whether the node has room for that share of a new forest that is as large as the serving one.
   */
  public boolean fitsForestShare(int node, double share) {
    Account account = accounts.get(node);
    ForestGeneration serving = metadata.forests().serving();
    long bytes =
        IntStream.range(0, serving.directory().partitions().size())
            .mapToLong(partition -> partitionBytes(serving, partition))
            .sum();
    double more = account == null ? 0 : Math.max(0, share - account.forestShare - SHARE_TOLERANCE);
    return fitsAndCanGrow(node, (long) (FOREST_WITH_RESERVE * more * bytes));
  }

  /** Counts a replica of a partition that has been assigned since this object was made. */
  public void assign(int node, ForestGeneration generation, int partition) {
    Account account = accounts.get(node);
    if (account != null && generation.id() == metadata.forests().serving().id()) {
      account.promisedBytes += (long) (FOREST_WITH_RESERVE * partitionBytes(generation, partition));
    }
  }

  /** Whether the node's disk is not full, but all its room is promised. */
  public boolean isAllPromised(int node) {
    Account account = accounts.get(node);
    return account != null
        && !account.disk.full()
        && account.promisedBytes > account.disk.usableBytes();
  }

  /**
   * The repair of a third copy must leave room for new links. A second is worth more than those.
   */
  private boolean fitsReplica(int node, long bytes, List<Integer> holders) {
    long up = holders.stream().filter(liveness::isUp).count();
    return (up >= 2 && up < holders.size()) ? fitsAndCanGrow(node, bytes) : fits(node, bytes);
  }

  private boolean fitsAndCanGrow(int node, long bytes) {
    Account account = accounts.get(node);
    double held = account == null || bytes == 0 ? 0 : linkBytes(account) + account.promisedBytes;
    return fits(node, bytes + (long) (GROWTH * (held + bytes)));
  }

  private boolean fits(int node, long bytes) {
    Account account = accounts.get(node);
    return account != null
        && (bytes == 0
            || account.promisedBytes + bytes
                <= account.disk.freeBytes() - account.disk.marginBytes());
  }

  private DiskCredit credit(int shard, Extent extent, DiskCredit reserved) {
    boolean shared = extent == Extent.SHARE;
    List<Account> holders = accountsOf(shard);
    if (holders.isEmpty()) {
      // A new active controller has yet to hear of these disks.
      return shared || extent == Extent.WHOLE ? DiskCredit.SMALL : DiskCredit.UNLIMITED;
    }
    long bytes = Long.MAX_VALUE;
    for (Account account : holders) {
      long room = account.disk.usableBytes() + adjustment(account, extent);
      // Each byte is written to the log and to a segment.
      bytes =
          Math.min(
              bytes,
              share(
                  room / 2 - reserved.bytes(),
                  shared ? account.shards : 1,
                  DiskCredit.SMALL.bytes()));
    }
    long links =
        linksBesideRestore == Long.MAX_VALUE
            ? Long.MAX_VALUE
            : share(
                linksBesideRestore - reserved.links(),
                shared ? shardSizes.length : 1,
                DiskCredit.SMALL.links());
    for (Account account : accounts.values()) {
      // Stages retire without a replica that is out of room, and its own shards take no links.
      if (account.forestShare > 0 && !account.runsOutOfRoom) {
        long room = account.disk.freeBytes() + adjustment(account, extent);
        long all = (long) (room / (LINK_BYTES * account.forestShare));
        links =
            Math.min(
                links,
                share(
                    all - reserved.links(),
                    shared ? shardSizes.length : 1,
                    DiskCredit.SMALL.links()));
      }
    }
    return new DiskCredit(bytes, links);
  }

  private static long share(long all, int shards, long small) {
    return Math.max(0, Math.max(all / shards, Math.min(all, small)));
  }

  private List<Account> accountsOf(int shard) {
    return metadata.placements().placement(shard).target().stream()
        .filter(accounts::containsKey)
        .map(accounts::get)
        .toList();
  }

  private void countShard(int shard) {
    ShardSize size = liveness.shardSize(shard);
    for (int node : metadata.placements().placement(shard).holders()) {
      Account account = accounts.get(node);
      if (account != null && account.disk.sizeOf(shard).positions() > size.positions()) {
        size = account.disk.sizeOf(shard);
      }
    }
    shardSizes[shard] = size;
    for (int node : metadata.placements().placement(shard).target()) {
      Account account = accounts.get(node);
      if (account != null) {
        ShardSize held = account.disk.sizeOf(shard);
        // Replicas purge and repack at different times, so one that lacks nothing may be smaller.
        long lacking =
            held.positions() >= size.positions() ? 0 : Math.max(0, size.bytes() - held.bytes());
        account.shards++;
        account.promisedBytes += isCatchingUp(node, shard) ? lacking : withLog(lacking);
      }
    }
  }

  /** Such a replica fills its gaps without its log, and reserves room for any entries itself. */
  private boolean isCatchingUp(int node, int shard) {
    return liveness
        .nodeReport(node)
        .flatMap(report -> report.replica(shard))
        .filter(NodeReport.ReplicaStatus::complete)
        .isEmpty();
  }

  private static long withLog(long bytes) {
    return bytes + Math.min(bytes, LOG_BYTES);
  }

  private void countPartitions(ForestGeneration generation) {
    DirectoryAssignment directory = generation.directory();
    int partitions = directory.partitions().size();
    for (int partition = 0; partition < partitions; partition++) {
      for (int node : directory.target(partition)) {
        Account account = accounts.get(node);
        if (account != null) {
          account.forestShare += 1.0 / partitions;
          if (!liveness.isCurrent(node, generation, partition)) {
            long lacking =
                partitionBytes(generation, partition) - bytesOn(node, generation, partition);
            account.promisedBytes += (long) (FOREST_WITH_RESERVE * Math.max(0, lacking));
          }
        }
      }
    }
  }

  private long partitionBytes(ForestGeneration generation, int partition) {
    return generation.directory().replicas(partition).stream()
        .mapToLong(node -> bytesOn(node, generation, partition))
        .max()
        .orElse(0);
  }

  private long bytesOn(int node, ForestGeneration generation, int partition) {
    return liveness
        .partition(node, generation.id(), partition)
        .map(NodeReport.Partition::bytes)
        .orElse(0L);
  }
}
