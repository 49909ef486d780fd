package io.ringstream.gateway.pipeline;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ringstream.api.Realm;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.ClusterApi;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the names of one batch's new realms while it is saved. It claims them if the batch is
 * saved, and releases them if it surely is not. In doubt, they stay reserved.
 */
final class RealmReservation {
  private static final long FIRST_PAUSE_MILLIS = 1_000;
  private static final long LAST_PAUSE_MILLIS = 256_000;

  private final long id = ThreadLocalRandom.current().nextLong();
  private final ClusterApi.Realms realms;
  private final String sender;
  private final LongSupplier leftMillis;

  RealmReservation(ClusterApi.Realms realms, String sender, LongSupplier leftMillis) {
    this.realms = realms;
    this.sender = sender;
    this.leftMillis = leftMillis;
  }

  /**
   * Calls {@code save} with a table that has the new realms, as far as they fit. The result waits
   * for the end of the reservation while there is time, so that the client's next batch sees it.
   */
  CompletableFuture<Receipt> around(
      List<String> newRealms, Function<Realm.Table, CompletableFuture<Receipt>> save) {
    CompletableFuture<Realm.Table> reserved = realms.reserve(id, newRealms);
    CompletableFuture<Receipt> saved = reserved.thenCompose(save);
    return saved
        .handle((_, failure) -> end(failure, !reserved.isCompletedExceptionally()))
        .thenCompose(
            ended ->
                ended
                    .handle((_, _) -> saved)
                    .completeOnTimeout(saved, leftMillis.getAsLong(), MILLISECONDS))
        .thenCompose(result -> result);
  }

  private CompletableFuture<Realm.Table> end(@Nullable Throwable failure, boolean wasSent) {
    if (failure == null) {
      return realms.claim(id, sender);
    }
    boolean isRefused =
        RpcException.cause(failure) instanceof Refusal refusal && !refusal.isInDoubt();
    return isRefused || !wasSent
        ? release(!wasSent, FIRST_PAUSE_MILLIS)
        : completedFuture(realms.known());
  }

  /**
   * Returns the first try, and goes on in the background if that fails. If the reservation itself
   * got no reply, it may still arrive after a release, so all tries are made.
   */
  private CompletableFuture<Realm.Table> release(boolean mayArriveLate, long pauseMillis) {
    return realms
        .release(id)
        .whenComplete(
            (_, failure) -> {
              if ((failure != null || mayArriveLate) && pauseMillis <= LAST_PAUSE_MILLIS) {
                CompletableFuture.delayedExecutor(pauseMillis, MILLISECONDS)
                    .execute(() -> release(mayArriveLate, 4 * pauseMillis));
              }
            });
  }
}
