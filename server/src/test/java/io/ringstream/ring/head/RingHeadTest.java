package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.PollWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReportRingFailure;
import io.ringstream.controller.protocol.ControllerMessages.Role;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.EntityLookup;
import io.ringstream.home.HomeMessages.LookUpAtHome;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Label;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.ring.protocol.RingMessages.RingMessage;
import io.ringstream.ring.protocol.RingMessages.RingResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The head of an empty ring, whose node hears of no metadata after the first. */
class RingHeadTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private RingHead head;

  @BeforeEach
  void start(@TempDir Path data) {
    NodeConfig config =
        Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    ClusterMetadata metadata = TestMetadata.laidOutWithHome(1, 0);
    MetadataCache metadataCache = TestMetadata.metadataCache(data, metadata);
    var endpoint = new LoopRpc(peers, loop);
    var control = new ControllerClient(config, endpoint, metadataCache);
    var context =
        new RingContext(
            endpoint,
            loop,
            metadataCache,
            control,
            new Counters(),
            new ForestFolders(data),
            DiskLedger.unlimited());
    head = new RingHead(context, metadata, metadata.forests().serving(), null);
  }

  @Test
  void oneTokensLookupsLeaveRoomForOthersAndForTheWatches() {
    int admitted = 0;
    for (int names : List.of(9_999, 9_999, 9_999, 9_999, 9_999, 999, 999, 999, 999, 99, 99)) {
      try {
        ask(lookup(names, "greedy"));
        admitted++;
      } catch (Refusal _) { // It has had its share.
      }
    }

    assertThat(admitted).isGreaterThanOrEqualTo(4);
    assertThat(ask(lookup(2, "modest"))).isNotDone();
    assertThat(head.askServingOrNot(lookup(10_000, LookupRequest.NO_TOKEN))).isNotDone();
  }

  /**
   * Each of them once got a lookup of its own at the next tick, and a late head never caught up.
   */
  @Test
  void aPileSharesItsLookupsAlsoWhenTheyFail() {
    IntStream.range(0, 5_120).forEach(_ -> ask(lookup(2, "program")));
    loop.runFor(0);
    assertThat(peers.waiting(LookUpAtHome.class)).hasSize(1);
    loop.runFor(200);
    assertThat(peers.waiting(LookUpAtHome.class)).hasSize(1 + 20);

    for (int tick = 0; tick < 5; tick++) {
      peers
          .waiting(LookUpAtHome.class)
          .forEach(_ -> peers.fail(LookUpAtHome.class, RpcException.declined("not yet")));
      loop.runFor(100);
      assertThat(peers.waiting(LookUpAtHome.class)).hasSizeBetween(1, 64);
    }
  }

  @Test
  void aQuestionThatRanOutOfTimeInTheLoopsQueueIsNotRead() {
    var lateLoop = new ManualEventLoop();
    QuestionIntake.serve(new LoopRpc(peers, lateLoop), _ -> head);
    lateLoop.execute(() -> lateLoop.stall(1_000));
    CompletableFuture<LookupResponse> reply = peers.ask(lookup(2, "program"));
    lateLoop.runFor(1_000);

    assertThat(reply).isCompletedExceptionally();
    assertThat(peers.waiting(LookUpAtHome.class)).isEmpty();
  }

  private CompletableFuture<LookupResponse> ask(LookupRequest question) {
    return head.ask(question, loop.nowMillis());
  }

  private static LookupRequest lookup(int names, String token) {
    return new LookupRequest(
        Collections.nCopies(names, EntityLookup.of(new Label(1, 2))),
        false,
        Freshness.FRESH,
        1_000,
        token);
  }

  /** A path's links are tagged by that metadata, so an older one would leave a tagging out. */
  @Test
  void anAnswerNamesTheMetadataOfItsOwnWatermarkThoughItsQuestionWasReadBefore() {
    CompletableFuture<LookupResponse> answer =
        ask(new LookupRequest(List.of(), false, Freshness.FRESH, 1_000));
    loop.runFor(0);

    peers.reply(PollWatermark.class, poll -> !poll.fresh(), watermarkResponse(7, 2));
    loop.runFor(0);
    peers.reply(PollWatermark.class, PollWatermark::fresh, watermarkResponse(6, 1));
    loop.runFor(0);
    peers.waiting(RingMessage.class).forEach(this::comeBack);

    assertThat(answer).isCompleted();
    ReadView readView = answer.join().readView();
    assertThat(readView.watermark()).isEqualTo(7);
    assertThat(readView.metadataVersion()).isEqualTo(2);
  }

  /** A cut may have taken effect elsewhere. Its stages answer here, so only the head can refuse. */
  @Test
  void aRingThatIsCutOffFromControlGivesNoStaleAnswer() {
    loop.runFor(0);
    peers.reply(PollWatermark.class, _ -> true, watermarkResponse(7, 1));
    loop.runFor(0);

    CompletableFuture<LookupResponse> answer =
        ask(new LookupRequest(List.of(), false, new Freshness(true, 0), 1_000));
    for (int tick = 0; tick < 20; tick++) {
      loop.runFor(100);
      peers.waiting(RingMessage.class).forEach(this::comeBack);
    }

    assertThat(answer).isCompletedExceptionally();
  }

  @Test
  void aRingThatACutHasSupersededGivesNoStaleAnswer() {
    loop.runFor(0);
    peers.reply(PollWatermark.class, _ -> true, watermarkResponse(7, 1));
    loop.runFor(0);

    CompletableFuture<LookupResponse> answer =
        ask(new LookupRequest(List.of(), false, new Freshness(true, 0), 1_000));
    loop.runFor(0);
    peers.reply(
        PollWatermark.class,
        PollWatermark::fresh,
        new WatermarkResponse(9, 9, new long[1], new int[1], new int[1], Role.SUPERSEDED, 0, 2));
    for (int tick = 0; tick < 20; tick++) {
      loop.runFor(100);
      peers.waiting(RingMessage.class).forEach(this::comeBack);
    }

    assertThat(answer).isCompletedExceptionally();
  }

  /** A stage that took over 20 s to load was once taken for a stall, and loaded again for ever. */
  @Test
  void aStageMayTakeAnyTimeToLoad() {
    peers.reply(RingMessage.class, _ -> true, RpcRequest.Done.DONE);

    for (int second = 0; second < 600; second++) {
      loop.runFor(1_000);
      peers
          .waiting(PollWatermark.class)
          .forEach(_ -> peers.reply(PollWatermark.class, _ -> true, watermarkResponse(0, 1)));
    }

    assertThat(peers.waiting(ReportRingFailure.class)).isEmpty();
  }

  @Test
  void aRingMessageThatMayHaveBeenLostIsReported() {
    peers.fail(RingMessage.class, RpcException.unknown("no reply in time"));
    loop.runFor(0);

    assertThat(peers.waiting(ReportRingFailure.class)).hasSize(1);
  }

  private void comeBack(RingMessage ringMessage) {
    head.returned(
        new RingResult(
            ringMessage.ringEpoch(),
            ringMessage.sequence(),
            ringMessage.entityLookups(),
            null,
            List.of(),
            0,
            List.of()));
  }

  private static WatermarkResponse watermarkResponse(long watermark, long metadataVersion) {
    return new WatermarkResponse(
        watermark,
        watermark,
        new long[1],
        new int[1],
        new int[1],
        Role.SERVING,
        0,
        metadataVersion);
  }
}
