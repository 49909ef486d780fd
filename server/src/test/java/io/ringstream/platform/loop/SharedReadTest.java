package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedReadTest {
  @Test
  void aFloodSharesOneReadThatBeganAfterItAsked() {
    var loop = new ManualEventLoop();
    var reads = new ArrayList<CompletableFuture<String>>();
    var shared =
        new SharedRead<String>(
            loop,
            () -> {
              reads.add(new CompletableFuture<>());
              return reads.getLast();
            });
    CompletableFuture<String> first = shared.get();
    loop.runFor(10);
    List<CompletableFuture<String>> flood = Stream.generate(shared::get).limit(700).toList();
    loop.runFor(10);
    assertThat(reads).hasSize(1);

    reads.getFirst().completeExceptionally(Refusal.unavailable("no controller"));
    loop.runFor(1_000);
    reads.getLast().complete("newer");
    loop.runFor(1_000);

    assertThat(reads).hasSize(2);
    assertThat(first).isCompletedExceptionally();
    assertThat(flood).allMatch(result -> result.resultNow().equals("newer"));
  }
}
