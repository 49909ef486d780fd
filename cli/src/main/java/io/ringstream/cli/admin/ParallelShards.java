package io.ringstream.cli.admin;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Works on a few shards at once. The first failure stops all the work, and is thrown. */
final class ParallelShards {
  private static final int LANES = 8;

  private ParallelShards() {}

  static <T> List<T> overShards(int shards, IntFunction<T> work) throws InterruptedException {
    try (ExecutorService lanes = Executors.newFixedThreadPool(LANES)) {
      var ending = new ExecutorCompletionService<T>(lanes);
      List<Future<T>> all =
          IntStream.range(0, shards).mapToObj(i -> ending.submit(() -> work.apply(i))).toList();
      try {
        for (int ended = 0; ended < shards; ended++) {
          ending.take().get();
        }
        return all.stream().map(Future::resultNow).toList();
      } catch (ExecutionException failure) {
        Throwables.throwIfUnchecked(failure.getCause() == null ? failure : failure.getCause());
        throw new IllegalStateException(failure);
      } finally {
        lanes.shutdownNow();
      }
    }
  }
}
