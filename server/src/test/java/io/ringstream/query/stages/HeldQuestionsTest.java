package io.ringstream.query.stages;

import static io.ringstream.query.stages.HeldQuestions.LATE_MILLIS;
import static io.ringstream.query.stages.HeldQuestions.MAX_SCOUTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.loop.ManualEventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeldQuestionsTest {
  private static final long TIMEOUT_MILLIS = 4_000;
  private static final int MANY = 100;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final HeldQuestions questions = new HeldQuestions(loop);
  private final Deque<CompletableFuture<String>> atTheHead = new ArrayDeque<>();

  @Test
  void aQuickRefusalOrOneForAnotherReasonHoldsNothing() {
    ask(2);
    refuseOne(Code.RING_BEHIND);
    loop.runFor(LATE_MILLIS);
    refuseOne(Code.UNAVAILABLE);

    ask(MANY);

    assertThat(atTheHead).hasSize(MANY);
  }

  @Test
  void onlyAFewGoOnUntilOneIsAnswered() {
    findTheRingBehind();
    List<CompletableFuture<String>> replies = ask(MANY);
    assertThat(atTheHead).hasSize(MAX_SCOUTS);

    atTheHead.remove().complete("yes");
    loop.runFor(0);
    assertThat(atTheHead).hasSize(MANY - 1);

    atTheHead.forEach(question -> question.complete("yes"));
    assertThat(replies).allMatch(reply -> reply.resultNow().equals("yes"));
  }

  @Test
  void theNextTakesThePlaceOfOneThatIsRefused() {
    findTheRingBehind();
    ask(MANY);

    refuseOne(Code.UNAVAILABLE);

    assertThat(atTheHead).hasSize(MAX_SCOUTS);
  }

  @Test
  void oneThatIsHeldIsRefusedWhenItsTimeIsUpAndNeverSent() {
    findTheRingBehind();
    CompletableFuture<String> last = ask(MANY).getLast();

    loop.runFor(TIMEOUT_MILLIS - 1);
    assertThat(last).isNotDone();
    loop.runFor(1);
    assertThat(((Refusal) last.exceptionNow()).code()).isEqualTo(Code.RING_BEHIND);

    atTheHead.remove().complete("yes");
    loop.runFor(0);
    assertThat(atTheHead).hasSize(MAX_SCOUTS - 1);
  }

  private void findTheRingBehind() {
    ask(1);
    loop.runFor(LATE_MILLIS);
    refuseOne(Code.RING_BEHIND);
  }

  private List<CompletableFuture<String>> ask(int count) {
    return Stream.generate(() -> questions.ask(_ -> send(), TIMEOUT_MILLIS)).limit(count).toList();
  }

  private CompletableFuture<String> send() {
    atTheHead.add(new CompletableFuture<>());
    return atTheHead.getLast();
  }

  private void refuseOne(Code code) {
    atTheHead.remove().completeExceptionally(new Refusal(code, "No."));
    loop.runFor(0);
  }
}
