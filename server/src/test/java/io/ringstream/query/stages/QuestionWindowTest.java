package io.ringstream.query.stages;

import static io.ringstream.query.stages.QuestionWindow.LATE_MILLIS;
import static io.ringstream.query.stages.QuestionWindow.MIN_LEFT_MILLIS;
import static io.ringstream.query.stages.QuestionWindow.REST_AFTER_FAILURE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An answer here is the time for which it waited for links. */
class QuestionWindowTest {
  private static final int LEAST = 8;
  private static final long TIMEOUT_MILLIS = 4_000;
  private static final ClientKey PROGRAM = new ClientKey("program", "a");

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Sent> atHead = new ArrayList<>();
  private boolean isUnused;
  private final QuestionWindow<Long> window =
      new QuestionWindow<>(loop, LEAST, millis -> millis, () -> isUnused = true);

  private record Sent(ClientKey asker, long leftMillis, CompletableFuture<Long> reply) {}

  @Test
  void itGrowsWithPromptAnswersAndShrinksWithLateOnes() {
    pile(1_000);
    assertThat(atHead).hasSize(LEAST);
    answerAllAfter(10, 0);
    answerAllAfter(10, 0);
    assertThat(atHead).hasSize(4 * LEAST);
    answerAllAfter(LATE_MILLIS + 1, 0);
    assertThat(atHead).hasSize(2 * LEAST);
    loop.runFor(LATE_MILLIS + 1);
    endAll(reply -> reply.completeExceptionally(new Refusal(Code.RING_BEHIND, "behind")));
    assertThat(atHead).hasSize(LEAST);
    answerAllAfter(LATE_MILLIS + 1, 0);
    assertThat(atHead).hasSize(LEAST);
  }

  @Test
  void aPromptRefusalForAWatermarkThatIsYetToComeLeavesTheWindowAlone() {
    pile(1_000);
    answerAllAfter(10, 0);
    answerAllAfter(10, 0);
    assertThat(atHead).hasSize(4 * LEAST);

    loop.runFor(LATE_MILLIS);
    endAll(reply -> reply.completeExceptionally(new Refusal(Code.RING_BEHIND, "behind")));

    assertThat(atHead).hasSize(4 * LEAST);
  }

  @Test
  void anAnswerThatWaitedForItsLinksIsNotLate() {
    pile(1_000);
    answerAllAfter(2_000, 1_100);
    assertThat(atHead).hasSize(2 * LEAST).allMatch(it -> it.leftMillis() == TIMEOUT_MILLIS - 2_000);
  }

  @Test
  void aNewHeadBeginsWithTheLeastWindowAndGetsARest() {
    pile(1_000);
    IntStream.range(0, 5).forEach(_ -> answerAllAfter(10, 0));
    endAll(reply -> reply.completeExceptionally(RpcException.declined("the head has changed")));
    assertThat(atHead).isEmpty();
    loop.runFor(REST_AFTER_FAILURE_MILLIS);
    assertThat(atHead).hasSize(LEAST);
  }

  @Test
  void aWindowThatIsNotUsedLapses() {
    List<CompletableFuture<Long>> replies = pile(500);
    while (!atHead.isEmpty()) {
      answerAllAfter(10, 0);
    }
    assertThat(replies).allMatch(it -> it.isDone() && !it.isCompletedExceptionally());
    for (int second = 0; second < 5; second++) {
      pile(1);
      answerAllAfter(1_000, 1_000);
    }
    pile(500);
    assertThat(atHead).hasSize(LEAST);
    assertThat(isUnused).isFalse();

    while (!atHead.isEmpty()) {
      answerAllAfter(10, 0);
    }
    loop.runFor(5_000);
    assertThat(isUnused).isTrue();
  }

  @Test
  void otherTokensAndOtherClientsPassAPile() {
    pile(1_000);
    var analyst = new ClientKey("analyst", "b");
    ask(analyst);
    assertThat(atHead.getLast().asker()).isEqualTo(analyst);

    var neighbour = new ClientKey(PROGRAM.token(), "c");
    ask(neighbour);
    pile(1_000);
    answerAllAfter(10, 0);
    assertThat(atHead).anyMatch(it -> it.asker().equals(neighbour));
  }

  @Test
  void manyTokensDoNotLiftTheLimit() {
    IntStream.range(0, 1_000).forEach(token -> ask(new ClientKey("token " + token, "")));
    assertThat(atHead).hasSize(2 * LEAST);
  }

  @Test
  void aQuestionWithoutTimeLeftIsRefusedAndNeverSent() {
    CompletableFuture<Long> held = pile(LEAST + 1).getLast();
    loop.runFor(TIMEOUT_MILLIS - MIN_LEFT_MILLIS);
    assertThat(held).isNotDone();
    loop.runFor(100);
    assertThat(((Refusal) held.exceptionNow()).code()).isEqualTo(Code.RING_BEHIND);
    answerAllAfter(0, 0);
    assertThat(atHead).isEmpty();
  }

  private List<CompletableFuture<Long>> pile(int questions) {
    return IntStream.range(0, questions).mapToObj(_ -> ask(PROGRAM)).toList();
  }

  private CompletableFuture<Long> ask(ClientKey asker) {
    return window.ask(
        asker,
        1,
        leftMillis -> {
          atHead.add(new Sent(asker, leftMillis, new CompletableFuture<>()));
          return atHead.getLast().reply();
        },
        TIMEOUT_MILLIS);
  }

  private void answerAllAfter(long millis, long forLinksMillis) {
    loop.runFor(millis);
    endAll(reply -> reply.complete(forLinksMillis));
  }

  private void endAll(Consumer<CompletableFuture<Long>> end) {
    List<Sent> ending = List.copyOf(atHead);
    atHead.clear();
    ending.forEach(it -> end.accept(it.reply()));
    loop.runFor(0);
  }
}
