package io.ringstream.platform.loop;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Refusal;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What escapes from {@link ManualEventLoop#runFor} is what halts a node on a real loop. */
class EventLoopTest {
  private static final RuntimeException BUG = new IllegalStateException("a broken invariant");

  private final ManualEventLoop loop = new ManualEventLoop();

  @Test
  void aBrokenInvariantInAHandlerStopsTheNodeAndIsNoRetryableFailure() {
    CompletableFuture<?> reply = loop.submit(throwing(BUG));

    assertThatThrownBy(() -> loop.runFor(0)).isSameAs(BUG);
    assertThat(reply).isNotDone();
  }

  @Test
  void soDoesOneInALaterStageOfTheHandler() {
    CompletableFuture<?> reply =
        loop.submit(() -> loop.pause(10).thenCompose(_ -> throwing(BUG).get()));

    assertThatThrownBy(() -> loop.runFor(10)).cause().isSameAs(BUG);
    assertThat(reply).isNotDone();
  }

  @Test
  void expectedFailuresGoToTheCaller() {
    for (RuntimeException expected :
        List.of(Refusal.unavailable("not now"), RpcException.declined("not here"))) {
      CompletableFuture<?> thrown = loop.submit(throwing(expected));
      CompletableFuture<?> returned = loop.submit(() -> failedFuture(expected));

      loop.runFor(0);

      assertThat(thrown.exceptionNow()).isSameAs(expected);
      assertThat(returned.exceptionNow()).isSameAs(expected);
    }
  }

  @Test
  void workThatChangesNothingStopsTheNodeOnlyIfTheDiskFailed() {
    CompletableFuture<?> reply = loop.submitReadOnly(throwing(BUG));
    loop.runFor(0);
    assertThat(reply.exceptionNow()).isSameAs(BUG);

    var diskFailed = new UncheckedIOException(new IOException());
    var _ = loop.submitReadOnly(throwing(diskFailed));
    assertThatThrownBy(() -> loop.runFor(0)).isSameAs(diskFailed);
  }

  private static Supplier<CompletableFuture<RpcRequest.Done>> throwing(RuntimeException failure) {
    return () -> {
      throw failure;
    };
  }
}
