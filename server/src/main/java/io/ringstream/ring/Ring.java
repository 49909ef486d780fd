package io.ringstream.ring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.config.NodeConfig;
import io.ringstream.control.ControlClient;
import io.ringstream.control.Vitals;
import io.ringstream.disk.Durably;
import io.ringstream.forest.Census;
import io.ringstream.forest.DamagedJournal;
import io.ringstream.forest.Evidence;
import io.ringstream.forest.Sets;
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
import io.ringstream.plan.Rooms;
import io.ringstream.ring.RingMessages.Ask;
import io.ringstream.ring.RingMessages.FindSets;
import io.ringstream.ring.RingMessages.FindStrangers;
import io.ringstream.ring.RingMessages.Follow;
import io.ringstream.ring.RingMessages.FoundSets;
import io.ringstream.ring.RingMessages.Overflow;
import io.ringstream.ring.RingMessages.Parcel;
import io.ringstream.ring.RingMessages.Recover;
import io.ringstream.ring.RingMessages.Returned;
import io.ringstream.ring.RingMessages.Strangers;
import io.ringstream.ring.RingMessages.Trace;
import io.ringstream.ring.RingMessages.Unfold;
import io.ringstream.ring.RingMessages.Unfolded;
import io.ringstream.ring.RingMessages.Walk;
import io.ringstream.ring.RingMessages.Walked;
import io.ringstream.shard.ShardMessages.Consult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * This node's part in the rings of both generations: heads, stages and journals, as the plan says.
 */
public final class Ring {
  private static final long VITALS_EVERY_MILLIS = 100;
  private static final long SPARE_EVERY_MILLIS = 2_000;
  private static final long AWAIT_PLAN_MILLIS = 5;
  private static final int AWAIT_PLAN_TRIES = 600;

  private final Site site;
  private final SpareRoom spare;
  private final Path folder;
  private final long incarnation;
  private final Duration scrubEvery;
  private final Map<StageId, Holding> holdings = new LinkedHashMap<>();
  private final Map<LayoutId, Head> heads = new LinkedHashMap<>();
  private volatile List<Vitals.Kept> vitals = List.of();
  private volatile long arrangedVersion;

  private record StageId(long generation, int stage) {
    String fileName() {
      return generation + "-" + stage + ".journal";
    }
  }

  public Ring(
      NodeConfig config,
      long incarnation,
      int stageCapacity,
      Peers peers,
      Loops loops,
      Briefing briefing,
      ControlClient control,
      Counters counters) {
    var endpoint = new Endpoint(peers, loops.ring());
    this.site = new Site(endpoint, loops.upkeep(), briefing, control, counters, stageCapacity);
    this.spare = new SpareRoom(site);
    this.folder = config.data().resolve("stages");
    this.incarnation = incarnation;
    this.scrubEvery = config.scrubEvery();
    Durably.createDirectories(folder);
    endpoint.serve(Parcel.class, parcel -> receive(parcel, AWAIT_PLAN_TRIES));
    endpoint.answer(Returned.class, parcel -> tell(parcel.layout(), head -> head.returned(parcel)));
    endpoint.answer(Overflow.class, overflow -> tell(overflow.layout(), Head::overflow));
    endpoint.serve(Ask.class, ask -> head(briefing.plan().serving().layoutId()).ask(ask));
    endpoint.serve(Trace.class, trace -> head(trace.layout()).trace(trace));
    endpoint.answer(
        Unfold.class,
        ask ->
            new Unfolded(
                consult(
                    ask.layout(),
                    ask.stage(),
                    evidence -> evidence.unfold(ask.portions(), ask.limit(), ask.withSeams()))));
    endpoint.answer(
        Walk.class,
        ask ->
            new Walked(
                consult(
                    ask.layout(),
                    ask.stage(),
                    evidence -> evidence.path(ask.from(), ask.to(), ask.limit()))));
    endpoint.answer(
        FindSets.class,
        ask ->
            new FoundSets(
                sets(ask.layout(), ask.stage(), ask.moment()).find(ask.search()).orElse(null)));
    endpoint.answer(
        FindStrangers.class,
        ask ->
            new Strangers(sets(ask.layout(), ask.stage(), ask.moment()).strangers(ask.labels())));
    endpoint.answer(
        Follow.class, ask -> holding(ask.layout().generation(), ask.stage()).serve(ask));
    endpoint.answer(Recover.class, ask -> holding(ask.generation(), ask.stage()).serve(ask));
    endpoint.answer(Consult.class, spare::consult);
    briefing.watch(site.loop(), this::arrange);
    site.loop().every(SPARE_EVERY_MILLIS, spare::clearIfIdle);
    site.loop()
        .every(
            VITALS_EVERY_MILLIS,
            () ->
                vitals =
                    holdings.values().stream()
                        .flatMap(holding -> holding.vitals().stream())
                        .toList());
  }

  /** Any thread may call. */
  public List<Vitals.Kept> vitals() {
    return vitals;
  }

  /** Whether the journals of all generations before that plan's are gone. Any thread may call. */
  public boolean isArrangedFor(Plan plan) {
    return arrangedVersion == plan.version();
  }

  private void arrange(Plan plan) {
    int self = site.endpoint().self();
    var held = new LinkedHashMap<StageId, Holding>();
    var hosted = new ArrayList<Holding>();
    Rooms rooms = Rooms.of(plan);
    for (Generation generation : plan.generations()) {
      for (int index = 0; index < generation.posts().size(); index++) {
        Post post = generation.posts().get(index);
        var id = new StageId(generation.id(), index);
        if (post.holders().contains(self)) {
          Holding holding = holdings.remove(id);
          holding =
              holding != null
                  ? holding
                  : new Holding(site, folder.resolve(id.fileName()), generation, index, scrubEvery);
          boolean standsBy =
              generation.id() == plan.serving().id()
                  && Objects.equals(rooms.standbys().get(index), self);
          holding.release(
              generation,
              hosts(post)
                  ? Holding.Duty.HOST
                  : standsBy ? Holding.Duty.STANDBY : Holding.Duty.KEEPER);
          held.put(id, holding);
          if (hosts(post)) {
            hosted.add(holding);
          }
        }
      }
    }
    holdings.values().forEach(Holding::close);
    holdings.clear();
    holdings.putAll(held);
    deleteOtherJournals();
    spare.arrange(rooms);
    hosted.forEach(Holding::host);
    arrangeHeads(plan);
    arrangedVersion = plan.version();
  }

  private void arrangeHeads(Plan plan) {
    for (LayoutId layout : List.copyOf(heads.keySet())) {
      if (plan.generation(layout).isEmpty()) {
        requireNonNull(heads.remove(layout)).close();
      }
    }
    for (Generation generation : plan.generations()) {
      LayoutId layout = generation.layoutId();
      if (!generation.posts().isEmpty()
          && hosts(generation.posts().getFirst())
          && !heads.containsKey(layout)) {
        heads.put(layout, new Head(site, plan, generation, station(layout, 0)::receive));
      }
    }
  }

  /**
   * A stage that was given to an earlier run of this node is gone, and must not be started afresh.
   */
  private boolean hosts(Post post) {
    return post.host() == site.endpoint().self() && post.incarnation() == incarnation;
  }

  private void deleteOtherJournals() {
    Set<String> wanted =
        holdings.keySet().stream().map(StageId::fileName).collect(Collectors.toSet());
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file :
          files.filter(file -> !wanted.contains(file.getFileName().toString())).toList()) {
        Files.delete(file);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    site.upkeep().execute(() -> Durably.syncDirectory(folder));
  }

  /** A parcel can overtake the plan that opens its stage. */
  private CompletableFuture<Done> receive(Parcel parcel, int tries) {
    if (arrangedVersion < parcel.planVersion()
        && tries > 0
        && !isOpen(parcel.layout(), parcel.tallies().size())) {
      return site.loop().pause(AWAIT_PLAN_MILLIS).thenCompose(_ -> receive(parcel, tries - 1));
    }
    station(parcel.layout(), parcel.tallies().size()).receive(parcel);
    return completedFuture(Done.DONE);
  }

  private boolean isOpen(LayoutId layout, int stage) {
    Holding holding = holdings.get(new StageId(layout.generation(), stage));
    return holding != null && holding.station(layout).isPresent();
  }

  private Done tell(LayoutId layout, Consumer<Head> news) {
    Head head = head(layout);
    site.loop().execute(() -> news.accept(head));
    return Done.DONE;
  }

  private <T> T consult(LayoutId layout, int index, Function<Evidence, T> question) {
    Station station = station(layout, index);
    try {
      return question.apply(station.stage().orElseThrow(Ring::notHere).evidence());
    } catch (DamagedJournal damage) {
      station.damaged(damage);
      throw notHere();
    }
  }

  private Sets sets(LayoutId layout, int index, Census.Moment moment) {
    return station(layout, index).stage().orElseThrow(Ring::notHere).setsAt(moment);
  }

  private Head head(LayoutId layout) {
    return Optional.ofNullable(heads.get(layout)).orElseThrow(Questions::notServing);
  }

  private Station station(LayoutId layout, int stage) {
    return holding(layout.generation(), stage).station(layout).orElseThrow(Ring::notHere);
  }

  private Holding holding(long generation, int stage) {
    return Optional.ofNullable(holdings.get(new StageId(generation, stage)))
        .orElseThrow(Ring::notHere);
  }

  private static PeerFailure notHere() {
    return PeerFailure.declined("that stage is not here");
  }
}
