package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Status.Delays;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.SlowNode;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Measures how long this node's machine makes it wait for the CPU, the disk and the network. Every
 * node runs the same small probes, whatever its load or its roles, so that the controller can
 * compare the results. Each figure is the median of the last five seconds, which a single pause
 * does not move; that of the network is their least, unless {@link LostPackets} finds many losses,
 * or {@link LargeMessages} a choked line.
 */
public final class LatencyProbes {
  private static final long TICK_MILLIS = 50;
  private static final long SAMPLE_MILLIS = 1_000;
  private static final int SAMPLES = 5;
  private static final int PINGED_PEERS = 3;
  static final long PING_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_DELAY_MILLIS = 60_000;
  private static final long HUNG_DISK_MILLIS = 15_000;

  /**
   * What the probes need of the machine.
   *
   * @param loop a loop that does no other work
   * @param cpuMillis the CPU time that the process has used
   * @param syncDisk starts a small write to the data folder, and completes once that is synced
   */
  public record Machine(
      EventLoop loop, LongSupplier cpuMillis, Supplier<CompletableFuture<?>> syncDisk) {}

  /** The network's thread answers it, so the round trip includes none of the peer's work. */
  record Ping() implements RpcRequest<RpcRequest.Done> {
    @Override
    public boolean mayRelay() {
      return false;
    }
  }

  private final Machine machine;
  private final EventLoop loop;
  private final Rpc peers;
  private final MetadataCache metadataCache;
  private final InboundProbe inbound;
  private final Window cpu = new Window(SAMPLES / 2);
  private final Window disk = new Window(SAMPLES / 2);

  /** A ping also waits for this node's own network thread, which is often busy after a start. */
  private final Window network = new Window(0);

  private final LostPackets losses = new LostPackets();
  private final LargeMessages large;
  private int samples;
  private long sampledAtMillis;
  private long withheldMillis;
  private boolean syncing;
  private volatile boolean isDiskHung;
  private long syncStartMillis;
  private int nextPeer;

  LatencyProbes(Machine machine, Rpc peers, MetadataCache metadataCache, InboundProbe inbound) {
    this.inbound = inbound;
    this.machine = machine;
    this.loop = machine.loop();
    this.peers = peers;
    this.metadataCache = metadataCache;
    this.large = new LargeMessages(peers, loop);
    this.sampledAtMillis = loop.nowMillis();
    peers.serve(
        Ping.class,
        _ -> {
          inbound.notePing();
          return completedFuture(RpcRequest.Done.DONE);
        });
    loop.execute(this::tick);
  }

  /** Any thread may call. */
  Delays delays() {
    return delays(0);
  }

  /** The same, given that some other call has waited so long for the disk. */
  Delays delays(int overdueMillis) {
    return new Delays(
        cpu.value,
        Math.max(disk.value, Math.min(overdueMillis, MAX_DELAY_MILLIS)),
        inbound.isUnreachable()
            ? SlowNode.UNREACHABLE_MILLIS
            : Math.max(network.value, Math.max(losses.delayMillis(), large.delayMillis())));
  }

  /** A controller on such a disk cannot even commit that it is slow. Any thread may call. */
  boolean isDiskHung() {
    return isDiskHung;
  }

  /**
   * A timer is also late when the node's own threads or its garbage collector have the core. That
   * is load and not a fault, so the CPU time that the process used meanwhile is subtracted.
   */
  private void tick() {
    long dueMillis = loop.nowMillis() + TICK_MILLIS;
    long usedBefore = machine.cpuMillis().getAsLong();
    loop.after(
        TICK_MILLIS,
        () -> {
          long now = loop.nowMillis();
          long usedMillis = machine.cpuMillis().getAsLong() - usedBefore;
          withheldMillis += Math.max(0, now - dueMillis - usedMillis);
          if (now - sampledAtMillis >= SAMPLE_MILLIS) {
            cpu.add(withheldMillis * SAMPLE_MILLIS / (now - sampledAtMillis));
            withheldMillis = 0;
            sampledAtMillis = now;
            probeDisk();
            probeNetwork();
          }
          tick();
        });
  }

  private void probeDisk() {
    if (syncing) {
      disk.add(loop.nowMillis() - syncStartMillis);
      isDiskHung = loop.nowMillis() - syncStartMillis >= HUNG_DISK_MILLIS;
      return;
    }
    syncing = true;
    syncStartMillis = loop.nowMillis();
    // A failing disk often fails quickly, and must not pass for a fast one. The probe holds no
    // data, so a failed write does not stop the node, though a failed sync does.
    loop.when(
        machine.syncDisk().get(),
        _ -> syncEnded(loop.nowMillis() - syncStartMillis),
        _ -> syncEnded(MAX_DELAY_MILLIS));
  }

  private void syncEnded(long millis) {
    syncing = false;
    isDiskHung = false;
    disk.add(millis);
  }

  /** The quickest of a few peers counts, so that a slow or dead peer is not held against us. */
  private void probeNetwork() {
    ClusterMetadata metadata = metadataCache.latest();
    List<Integer> others =
        metadata == null
            ? List.of()
            : metadata.membership().memberIds().stream()
                .filter(node -> node != peers.self())
                .toList();
    long sentMillis = loop.nowMillis();
    var quickest = new CompletableFuture<Long>();
    var pinged = new ArrayList<Integer>();
    for (int i = 0; i < Math.min(PINGED_PEERS, others.size()); i++) {
      nextPeer = (nextPeer + 1) % others.size();
      // Nodes that began together would otherwise all ping the same few, and stall them.
      int peer = others.get((nextPeer + peers.self()) % others.size());
      pinged.add(peer);
      peers
          .call(peer, new Ping(), PING_TIMEOUT_MILLIS)
          .thenRun(
              () -> {
                long millis = loop.nowMillis() - sentMillis;
                quickest.complete(millis);
                loop.execute(() -> losses.noteReply(peer, millis - quickest.join()));
              });
    }
    loop.when(quickest, network::add, _ -> {});
    inbound.sample(pinged);
    if (others.size() > 1 && metadata != null && metadata.featureLevel() >= FeatureLevels.THIRD) {
      large.sample(
          others.get(Math.floorMod(samples++ + peers.self(), others.size())),
          quickest,
          network.value);
    }
    if (metadata != null && metadata.membership().member(peers.self()).isEmpty()) {
      inbound.forgetFailures();
    }
  }

  /** One of the last few samples, by rank. Those not yet taken count as 0. */
  private static final class Window {
    private final int rank;
    private final long[] samples = new long[SAMPLES];
    private int next;
    volatile int value;

    Window(int rank) {
      this.rank = rank;
    }

    void add(long millis) {
      samples[next] = millis;
      next = (next + 1) % SAMPLES;
      long[] sorted = samples.clone();
      Arrays.sort(sorted);
      value = Math.clamp(sorted[rank], 0, MAX_DELAY_MILLIS);
    }
  }
}
