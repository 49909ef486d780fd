package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;

import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.controller.state.ControllerStateMachine.Round;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.ClusterApi;
import io.ringstream.shard.dedup.DedupSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The machines of one run, and how a client reaches them. */
final class Fleet {
  private static final long TIMEOUT_MICROS = 5 * SECOND;

  private final World world;
  private final Shape shape;
  private final Network network;
  private final WebhookReceiver webhooks;
  private final List<Host> hosts = new ArrayList<>();
  private final Map<List<Integer>, LogGroup> groups = new HashMap<>();
  private boolean stormy = true;
  private int foundingLevel;

  Fleet(World world, Shape shape, Path root) {
    this.world = world;
    this.shape = shape;
    this.network = new Network(world);
    this.webhooks = new WebhookReceiver(world, this::isStormy);
    List<NodeAddress> members =
        IntStream.range(0, shape.nodes())
            .mapToObj(id -> new NodeAddress(id, "node-" + id, 1, 2))
            .toList();
    for (NodeAddress member : members) {
      hosts.add(
          new Host(
              world,
              this,
              member.id(),
              members.subList(0, Math.max(shape.founders(), member.id() + 1)),
              new Disk(world, root.resolve(member.host()))));
    }
    if (world.spillsEveryProducer()) {
      var noHeap = new DedupSettings(0, DedupSettings.MAX_NAMES, () -> world.nowMicros() / MILLI);
      hosts.forEach(host -> host.setDedup(noHeap));
    }
  }

  Shape shape() {
    return shape;
  }

  Network network() {
    return network;
  }

  WebhookReceiver webhooks() {
    return webhooks;
  }

  List<Host> hosts() {
    return hosts;
  }

  /** The cluster will begin at that feature level, as if an earlier release had founded it. */
  void foundAt(int level) {
    foundingLevel = level;
  }

  /** Takes each entry that is appended to the controller's log. */
  byte[] atFoundingLevel(byte[] entry) {
    Round round = foundingLevel == 0 ? null : CborCodec.decode(entry, Round.class);
    return round == null || round.round() > 1
        ? entry
        : CborCodec.encode(
            Round.founding(
                round.revision().metadata().withFeatureLevel(foundingLevel), round.timeTrust()));
  }

  LogGroup group(int id, RecoveryEpoch epoch, List<Integer> founders) {
    return groups.computeIfAbsent(
        List.of(id, epoch.number()),
        _ -> {
          if (epoch.number() > 0) {
            world.happened(EventCounts.Event.NEW_EPOCH, epoch.number() + " of shard " + id);
          }
          return new LogGroup(world, network, id, epoch, founders);
        });
  }

  /** Whether faults and new work are still to come. */
  /** Those nodes lose power, and start again with empty disks. */
  void wipeAtOnce(List<Host> victims) {
    groups.values().forEach(group -> group.loseAtOnce(victims.stream().map(Host::id).toList()));
    for (Host victim : victims) {
      victim.kill(true);
      victim.disk().wipe();
      victim.start();
    }
  }

  boolean isStormy() {
    return stormy;
  }

  void calm() {
    stormy = false;
    network.heal();
    for (Host host : hosts) {
      host.fillDisk(0);
      host.speedUp();
      host.start();
    }
  }

  /** Puts a request to any node. Whatever is not a reply is refused, as the gateway would. */
  <T> void ask(
      Function<ClusterApi, CompletableFuture<T>> request,
      Consumer<T> replied,
      Consumer<Refusal> refused) {
    ask(world.oneOf(hosts), request, replied, refused);
  }

  <T> void ask(
      Host host,
      Function<ClusterApi, CompletableFuture<T>> request,
      Consumer<T> replied,
      Consumer<Refusal> refused) {
    var reply = new CompletableFuture<T>();
    if (host.isUp()) {
      ClusterApi node = host.node();
      Futures.relay(host.port().loop().submit(() -> request.apply(node)), reply);
    }
    world.after(
        host.isUp() ? TIMEOUT_MICROS : MILLI,
        () -> reply.completeExceptionally(Refusal.unavailable("no reply")));
    reply.whenComplete(
        (value, failure) ->
            world.after(
                network.delayMicros(),
                () -> {
                  world.note(
                      failure == null ? value.toString().hashCode() : 0,
                      () ->
                          "a client hears from "
                              + host.id()
                              + " "
                              + (failure == null ? value : failure));
                  if (value instanceof Status status && isReplacingItsForest(status)) {
                    world.happened(EventCounts.Event.FOREST_REPLACED, host.id());
                  }
                  switch (failure) {
                    case null -> replied.accept(value);
                    case Refusal refusal -> refused.accept(refusal);
                    case RpcException lost ->
                        refused.accept(Refusal.unavailable(lost.getMessage()));
                    default ->
                        world.violated(
                            "node " + host.id() + " failed on a client's request", failure);
                  }
                }));
  }

  private static boolean isReplacingItsForest(Status status) {
    return status.warnings().stream().anyMatch(text -> text.contains("being built again"));
  }
}
