package io.ringstream.ring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.config.NodeConfig;
import io.ringstream.control.ControlClient;
import io.ringstream.control.Vitals;
import io.ringstream.directory.DirectoryServer;
import io.ringstream.directory.ForestFolders;
import io.ringstream.disk.Durably;
import io.ringstream.metrics.Counters;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loops;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Peers;
import io.ringstream.net.Request.Done;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Post;
import io.ringstream.ring.RingMessages.Ask;
import io.ringstream.ring.RingMessages.Follow;
import io.ringstream.ring.RingMessages.Parcel;
import io.ringstream.ring.RingMessages.Recover;
import io.ringstream.ring.RingMessages.Returned;
import io.ringstream.ring.RingMessages.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in the rings of both generations: heads, stages and journals, as the plan says.
 */
public final class Ring {
  private static final long REPORT_EVERY_MILLIS = 50;
  private static final long AWAIT_PLAN_MILLIS = 5;
  private static final int AWAIT_PLAN_TRIES = 600;

  private final Site site;
  private final long incarnation;
  private final Duration scrubEvery;
  private final Map<StageId, StageReplica> replicas = new LinkedHashMap<>();
  private final Map<LayoutId, Head> heads = new LinkedHashMap<>();
  private volatile List<Vitals.Kept> report = List.of();

  /** The generations that may have files here; null until the folder has been looked at. */
  private volatile @Nullable Set<Long> generationsOnDisk;

  private long arrangedVersion;

  private record StageId(long generation, int stage) {}

  public Ring(
      NodeConfig config,
      long incarnation,
      int stageCapacity,
      Peers peers,
      Loops loops,
      Briefing briefing,
      ControlClient control,
      DirectoryServer directory,
      Counters counters) {
    var endpoint = new Endpoint(peers, loops.ring());
    var folders = new ForestFolders(config.data());
    this.site =
        new Site(endpoint, loops.upkeep(), briefing, control, counters, folders, stageCapacity);
    this.incarnation = incarnation;
    this.scrubEvery = config.scrubEvery();
    Durably.createDirectories(folders.stages());
    endpoint.serve(Parcel.class, parcel -> receive(parcel, AWAIT_PLAN_TRIES));
    endpoint.answer(Returned.class, parcel -> tell(parcel.layout(), head -> head.returned(parcel)));
    endpoint.answer(Waiting.class, parcel -> tell(parcel.layout(), head -> head.waiting(parcel)));
    endpoint.serve(Ask.class, ask -> head(briefing.plan().serving().layoutId()).ask(ask));
    endpoint.answer(
        Follow.class, ask -> replica(ask.layout().generation(), ask.stage()).serve(ask));
    endpoint.answer(Recover.class, ask -> replica(ask.generation(), ask.stage()).serve(ask));
    new StageReads(
        peers,
        loops,
        directory,
        stage -> runner(stage.layout(), stage.index()).orElseThrow(Ring::notHere));
    briefing.watch(site.loop(), this::arrange);
    site.loop()
        .every(
            REPORT_EVERY_MILLIS,
            () ->
                report =
                    replicas.values().stream().flatMap(stage -> stage.report().stream()).toList());
  }

  /** Any thread may call. */
  public List<Vitals.Kept> vitals() {
    return report;
  }

  /** Whether the journals of all generations before that plan's are gone. Any thread may call. */
  public boolean hasOnlyGenerationsOf(Plan plan) {
    Set<Long> onDisk = generationsOnDisk;
    return onDisk != null && onDisk.stream().allMatch(id -> plan.generation(id).isPresent());
  }

  static PeerFailure notHere() {
    return PeerFailure.declined("that stage is not here");
  }

  private void arrange(Plan plan) {
    var kept = new LinkedHashMap<StageId, StageReplica>();
    var files = new HashSet<Path>();
    var secondSteps = new ArrayList<Runnable>();
    for (Generation generation : plan.generations()) {
      for (int stage : generation.ring().stageNumbers().toArray()) {
        Post post = generation.ring().post(stage);
        if (post.holders().contains(site.endpoint().self())) {
          var id = new StageId(generation.id(), stage);
          StageReplica known = replicas.remove(id);
          StageReplica replica =
              known != null ? known : new StageReplica(site, generation, stage, scrubEvery);
          replica.release(generation, hosts(post));
          secondSteps.add(() -> replica.assume(hosts(post)));
          kept.put(id, replica);
          files.add(site.folders().journal(generation.id(), stage));
          if (hosts(post)) {
            files.add(site.folders().export(generation.layoutId(), stage));
          }
        }
      }
    }
    replicas.values().forEach(StageReplica::close);
    replicas.clear();
    replicas.putAll(kept);
    ForestFolders.retain(site.folders().stages(), files);
    generationsOnDisk = plan.generations().stream().map(Generation::id).collect(Collectors.toSet());
    arrangedVersion = plan.version();
    secondSteps.forEach(Runnable::run);
    arrangeHeads(plan);
  }

  private void arrangeHeads(Plan plan) {
    for (LayoutId layout : List.copyOf(heads.keySet())) {
      if (plan.generation(layout).isEmpty()) {
        requireNonNull(heads.remove(layout)).close();
      }
    }
    for (Generation generation : plan.generations()) {
      if (hosts(generation.ring().head())) {
        heads
            .computeIfAbsent(generation.layoutId(), _ -> new Head(site, plan, generation))
            .update(plan, generation);
      }
    }
  }

  /** What was given to an earlier run of this node is gone, and must not be started afresh. */
  private boolean hosts(Post post) {
    return post.host() == site.endpoint().self() && post.incarnation() == incarnation;
  }

  /** A parcel can overtake the plan that opens its stage. */
  private CompletableFuture<Done> receive(Parcel parcel, int tries) {
    Optional<StageRunner> runner = runner(parcel.layout(), parcel.nextStage());
    if (runner.isEmpty() && arrangedVersion < parcel.planVersion() && tries > 0) {
      return site.loop().pause(AWAIT_PLAN_MILLIS).thenCompose(_ -> receive(parcel, tries - 1));
    }
    runner.orElseThrow(Ring::notHere).receive(parcel);
    return completedFuture(Done.DONE);
  }

  private Done tell(LayoutId layout, Consumer<Head> news) {
    Head head = head(layout);
    site.loop().execute(() -> news.accept(head));
    return Done.DONE;
  }

  private Head head(LayoutId layout) {
    return Optional.ofNullable(heads.get(layout)).orElseThrow(Questions::notServing);
  }

  private Optional<StageRunner> runner(LayoutId layout, int stage) {
    return Optional.ofNullable(replicas.get(new StageId(layout.generation(), stage)))
        .flatMap(replica -> replica.runner(layout));
  }

  private StageReplica replica(long generation, int stage) {
    return Optional.ofNullable(replicas.get(new StageId(generation, stage)))
        .orElseThrow(Ring::notHere);
  }
}
