package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.api.Order;
import io.ringstream.forest.ForestLimits;
import io.ringstream.link.Chunks;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.net.Request;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Revision;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.Formula;
import io.ringstream.shard.ShardMessages.Export;
import io.ringstream.shard.ShardMessages.Exported;
import io.ringstream.shard.ShardMessages.Feed;
import io.ringstream.shard.ShardMessages.Survey;
import io.ringstream.shard.ShardMessages.Surveyed;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy with three chunks of one link each, whose feed loop is too busy to run anything. */
class FeederTest {
  private static final long LINKS = 3;
  private static final long WATERMARK = 5;
  private static final Formula ALL = new Formula.Constant(true);
  private static final Survey DRY_RUN = new Survey(0, LINKS, WATERMARK, 1, ALL, null, 1_000);

  private final ManualLoop scan = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();
  private final Plan founding = Plans.founding(1);
  private ShardMachine copy;
  private Briefing briefing;

  @BeforeEach
  void start(@TempDir Path folder) {
    copy = new ShardMachine(folder, 1);
    copy.open(null);
    for (int link = 0; link < LINKS; link++) {
      var one = new Link("host:" + link, "host:hub", Instant.EPOCH, "s", List.of());
      copy.store().append(Chunks.pack(List.of(one)));
      copy.store().commit();
    }
    briefing = Plans.briefing(folder, founding);
    new Feeder(
        new Endpoint(peers, new ManualLoop()),
        new Endpoint(peers, scan),
        briefing,
        _ -> copy,
        new ForestLimits(4, 0, 0, 1_000));
  }

  @AfterEach
  void close() {
    copy.close();
  }

  @Test
  void aDryRunThatACutOvertakesGivesNoCounts() {
    CompletableFuture<Surveyed> overtaken = peers.ask(DRY_RUN);
    scan.execute(() -> hear(cutOfAll(new Directive.Done(WATERMARK + 1, LINKS, 0, false))));
    scan.runFor(0);

    assertThat(overtaken.exceptionNow()).hasMessageContaining("a cut has taken effect");
  }

  @Test
  void aDryRunDoesNotApplyACutThatWasCancelledWhileItRan() {
    hear(
        cutOfAll(new Directive.Running())
            .withGenerations(founding.serving(), Generation.empty(2, 1, 1)));
    assertThat(answer(new Feed(0, 0, 0, LINKS, new LayoutId(2, 0), 0, 1_000, false)).links())
        .isZero();

    hear(cutOfAll(new Directive.Cancelled()));

    assertThat(answer(DRY_RUN).matching()).isEqualTo(LINKS);
  }

  @Test
  void aBackupsPageEndsEarlyIfItsLinksTakeLongAndTheNextGoesOnFromThere() {
    var all = new Export(0, 0, LINKS, WATERMARK, 1);
    assertThat(answer(all).reached()).isEqualTo(LINKS);
    var slow = new Exporter(new HastyClock(), briefing, _ -> copy);

    Exported first = slow.export(all);
    Exported next = slow.export(new Export(0, first.reached(), LINKS, WATERMARK, 1));

    assertThat(first.reached()).isOne();
    assertThat(sourcesIn(first)).containsExactly("host:0");
    assertThat(sourcesIn(next)).containsExactly("host:1");
  }

  private Plan cutOfAll(Directive.State state) {
    var terms = new Terms(Order.Kind.CUT, "all", "true", ALL, null, "desk", 0);
    return founding.with(new Directive(1, terms, 2, new long[] {LINKS}, state));
  }

  private void hear(Plan plan) {
    briefing.adopt(Revision.of(plan.withVersion(briefing.plan().version() + 1), 0));
  }

  private <R> R answer(Request<R> request) {
    CompletableFuture<R> reply = peers.ask(request);
    scan.runFor(0);
    return reply.resultNow();
  }

  private static List<String> sourcesIn(Exported page) {
    return page.chunks().stream()
        .flatMap(chunk -> Chunks.linksOf(chunk).stream())
        .map(Link::src)
        .toList();
  }

  /** A second passes between any two looks at it. */
  private static final class HastyClock implements Loop {
    private long nowMillis;

    @Override
    public long nowMillis() {
      nowMillis += 1_000;
      return nowMillis;
    }

    @Override
    public void after(long millis, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}
