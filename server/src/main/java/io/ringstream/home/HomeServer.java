package io.ringstream.home;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.directory.DirectoryServer;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.CallRoll;
import io.ringstream.home.HomeMessages.CarriedReplies;
import io.ringstream.home.HomeMessages.CarryLetters;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.DeliverLetters;
import io.ringstream.home.HomeMessages.EnterAttempt;
import io.ringstream.home.HomeMessages.Leg;
import io.ringstream.home.HomeMessages.Letter;
import io.ringstream.home.HomeMessages.LetterReplies;
import io.ringstream.home.HomeMessages.LookUpAtHome;
import io.ringstream.home.HomeMessages.NameRecords;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.home.HomeMessages.OpenHome;
import io.ringstream.home.HomeMessages.RelayLetters;
import io.ringstream.home.HomeMessages.Stop;
import io.ringstream.home.HomeMessages.TakenGrowths;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs this node's homes, one for each ring epoch, and serves their requests. */
public final class HomeServer {

  /**
   * A request can overtake the metadata of its ring epoch, and a new home may be fetching its last
   * run.
   */
  private static final long AWAIT_MILLIS = 10;

  private static final int AWAIT_TRIES = 300;

  /** A held lookup gives up before its caller does. */
  private static final long MAX_HOLD_MILLIS = 2_000;

  private final LoopRpc endpoint;
  private final HomeRelay relay;
  private final Gatherings growths;
  private final RunningHome.Surroundings surroundings;
  private final MetadataCache metadataCache;
  private final DirectoryServer directory;

  private final Map<RingEpochId, RunningHome> homes = new LinkedHashMap<>();

  public HomeServer(
      NodeConfig config,
      long incarnation,
      Rpc peers,
      EventLoops loops,
      MetadataCache metadataCache,
      DirectoryServer directory) {
    this.endpoint = new LoopRpc(peers, loops.home());
    this.relay = new HomeRelay(endpoint);
    this.growths = new Gatherings(endpoint.loop());

    this.metadataCache = metadataCache;
    this.directory = directory;
    Path folder = config.data().resolve("homes");
    this.surroundings =
        new RunningHome.Surroundings(
            new HomeAssignment.Host(endpoint.self(), incarnation),
            endpoint.loop(),
            loops.directory(),
            metadataCache,
            directory,
            folder);
    if (Files.isDirectory(folder)) {
      ForestFolders.list(folder).forEach(ForestFolders::delete);
    }
    endpoint.serve(ClaimNames.class, this::claim);
    endpoint.serve(BindNames.class, this::bind);
    endpoint.serve(DeliverLetters.class, request -> deliver(request.letters()));
    endpoint.serve(RelayLetters.class, relay::relay);
    endpoint.serve(CarryLetters.class, this::carry);
    endpoint.serve(
        LookUpAtHome.class,
        ask -> withHome(ask.ringEpoch(), AWAIT_TRIES, home -> lookUp(home, ask)));
    endpoint.serve(
        EnterAttempt.class,
        ask ->
            inAttempt(
                ask.ringEpoch(), ask.attempt(), AWAIT_TRIES, _ -> completedFuture(Done.DONE)));
    endpoint.answer(OpenHome.class, this::open);
    endpoint.answer(CallRoll.class, _ -> Done.DONE);
    metadataCache.watch(endpoint.loop(), this::arrange);
  }

  private CompletableFuture<CarriedReplies> carry(CarryLetters request) {
    Leg leg = request.leg();
    List<Letter> letters = LetterCodec.decodeLetters(leg.step(), request.letters());
    return (leg.to() == Stop.HOME ? deliver(leg, letters) : relay.relay(leg, letters))
        .thenApply(replies -> new CarriedReplies(LetterCodec.encode(replies)));
  }

  private CompletableFuture<NameRecords> lookUp(RunningHome running, LookUpAtHome ask) {
    if (!running.belongsTo(Attempt.lineupOf(ask.attempt()))) {
      return CompletableFuture.failedFuture(RpcException.declined("this home has begun anew"));
    }
    Home home = running.home;
    if (!running.knowsOfLaterLineup(ask.attempt())) {
      home.enter(ask.attempt());
    }
    if (home.owesUndo(ask.attempt())) {
      return CompletableFuture.failedFuture(
          RpcException.declined("this home has names of undone rounds"));
    }
    NameLookupResults found = home.find(ask);
    if (found.foundCount() == ask.fingerprints().length / 2
        || home.rounds.hasEnded(ask.heldFor())) {
      return completedFuture(new NameRecords(found.encode()));
    }
    endpoint.loop().after(MAX_HOLD_MILLIS, () -> home.rounds.giveUp(ask.heldFor()));
    return home.rounds
        .await(ask.heldFor())
        .thenCompose(_ -> withHome(ask.ringEpoch(), 0, same -> lookUp(same, ask)));
  }

  private CompletableFuture<LetterReplies> deliver(Leg leg, List<Letter> letters) {
    if (leg.bringsGrowths()) {
      return growths.add(leg, letters, (_, _, all) -> deliver(all).thenApply(it -> sum(all, it)));
    }
    if (leg.step().number() > 0) {
      return deliver(letters);
    }
    return deliver(letters)
        .thenCompose(
            replies ->
                inAttempt(
                    leg.step().ringEpoch(),
                    leg.step().attempt(),
                    AWAIT_TRIES,
                    home -> {
                      home.claimed(leg.step().round(), leg.count(), leg.expected());
                      return completedFuture(replies);
                    }));
  }

  private CompletableFuture<LetterReplies> deliver(List<Letter> letters) {
    return Futures.all(letters.stream().map(this::answer).toList()).thenApply(LetterReplies::of);
  }

  private CompletableFuture<NameStates> answer(Letter letter) {
    if (letter.hasNothing()) {
      return completedFuture(NameStates.NONE);
    }
    return letter.claim() != null ? claim(letter.claim()) : bind(requireNonNull(letter.bind()));
  }

  private CompletableFuture<NameStates> claim(ClaimNames request) {
    return inAttempt(
        request.ringEpoch(),
        request.attempt(),
        AWAIT_TRIES,
        home -> completedFuture(home.claim(request)));
  }

  private CompletableFuture<NameStates> bind(BindNames request) {
    return inAttempt(
        request.ringEpoch(),
        request.attempt(),
        request.standbyBinds() == null ? 0 : AWAIT_TRIES,
        home -> {
          CompletableFuture<byte[]> awaited = home.bind(request);
          byte[] sets =
              request.sets().length == 0
                  ? null
                  : lookUpSets(request, request.sets())
                      .map(LabelLookupResults::encode)
                      .orElse(null);
          return awaited.thenApply(states -> new NameStates(states, sets));
        });
  }

  /** Adds the growths that the home has taken to its replies. */
  private LetterReplies sum(List<Letter> letters, LetterReplies replies) {
    int[] offering =
        IntStream.range(0, letters.size()).filter(i -> letters.get(i).growths() != null).toArray();
    if (offering.length == 0) {
      return replies;
    }
    var sums = new GrowthSums();
    IntStream.of(offering).forEach(i -> sums.add(requireNonNull(letters.get(i).growths())));
    List<TakenGrowths> taken =
        lookUpSets(requireNonNull(letters.get(offering[0]).bind()), sums.labels())
            .map(found -> sums.replies(found, endpoint.self()))
            .orElse(List.of());
    var states = new ArrayList<>(replies.states());
    for (int i = 0; i < taken.size(); i++) {
      NameStates own = states.get(offering[i]);
      states.set(offering[i], new NameStates(own.states(), own.sets(), taken.get(i)));
    }
    return LetterReplies.of(states);
  }

  /** Looks in the stages of that request. It finds nothing if this node lacks one. */
  private Optional<LabelLookupResults> lookUpSets(BindNames request, long[] labels) {
    ForestGeneration generation = requireNonNull(homes.get(request.ringEpoch())).generation();
    StageLookupRange stages = WindowSets.stages(generation, request.retired());
    try {
      return Optional.of(
          stages.isEmpty()
              ? new LabelLookupResults(labels.length / 2)
              : directory.lookUpSets(generation.id(), labels, stages));
    } catch (RpcException behind) {
      return Optional.empty();
    }
  }

  private <R> CompletableFuture<R> inAttempt(
      RingEpochId ringEpoch,
      @Nullable Attempt attempt,
      int tries,
      Function<Home, CompletableFuture<R>> request) {
    return withHome(
        ringEpoch,
        tries,
        running ->
            !running.knowsOfLaterLineup(attempt) && running.home.enter(attempt)
                ? request.apply(running.home)
                : CompletableFuture.failedFuture(RpcException.declined("that attempt is over")));
  }

  private <R> CompletableFuture<R> withHome(
      RingEpochId ringEpoch, int tries, Function<RunningHome, CompletableFuture<R>> request) {
    try {
      RunningHome running = homes.get(ringEpoch);
      if (running == null) {
        throw RpcException.declined("this node is no home in that ring epoch");
      }
      return request.apply(running);
    } catch (RpcException notYet) {
      if (tries == 0 || !mayBeHomeIn(ringEpoch)) {
        throw notYet;
      }
      return endpoint
          .loop()
          .pause(AWAIT_MILLIS)
          .thenCompose(_ -> withHome(ringEpoch, tries - 1, request));
    }
  }

  private boolean mayBeHomeIn(RingEpochId ringEpoch) {
    return Optional.ofNullable(metadataCache.latest())
        .flatMap(metadata -> metadata.forests().generation(ringEpoch.generation()))
        .filter(known -> known.ringEpoch() >= ringEpoch.ringEpoch())
        .map(
            known ->
                known.ringEpochId().equals(ringEpoch)
                    && (homes.containsKey(ringEpoch) || isInLineup(known)))
        .orElse(true);
  }

  /** A home that was assigned to an earlier incarnation is lost, and must not be started empty. */
  private boolean isInLineup(ForestGeneration generation) {
    HomeAssignment assignment = generation.ring().homes();
    return assignment != null && assignment.copies().hosts().contains(surroundings.self());
  }

  /** A request that was repeated or overtaken changes nothing. */
  private Done open(OpenHome request) {
    ForestGeneration generation =
        metadataCache
            .metadata()
            .forests()
            .generation(request.ringEpoch())
            .filter(_ -> request.incarnation() == surroundings.self().incarnation())
            .orElseThrow(
                () -> RpcException.declined("this node cannot be a home in that ring epoch"));
    RunningHome old = homes.get(request.ringEpoch());
    if (old == null || old.belongsTo(request.lineup() - 1)) {
      Optional.ofNullable(old).ifPresent(RunningHome::close);
      homes.put(request.ringEpoch(), start(generation, request.era(), request.lineup()));
    }
    return Done.DONE;
  }

  private RunningHome start(ForestGeneration generation, int era, long lineup) {
    ForestFolders.create(surroundings.folder());
    return new RunningHome(surroundings, generation, era, lineup);
  }

  /** A host that the lineup has, and that the head never opened, has been in it from the start. */
  private void arrange(ClusterMetadata metadata) {
    for (RingEpochId ringEpoch : List.copyOf(homes.keySet())) {
      if (metadata.forests().generation(ringEpoch).isEmpty()) {
        requireNonNull(homes.remove(ringEpoch)).close();
      }
    }
    for (ForestGeneration generation : metadata.forests().generations()) {
      RingEpochId ringEpoch = generation.ringEpochId();
      if (homes.containsKey(ringEpoch) || isInLineup(generation)) {
        homes
            .computeIfAbsent(ringEpoch, _ -> start(generation, generation.base().firstStage(), 0))
            .update(generation);
      }
    }
  }
}
