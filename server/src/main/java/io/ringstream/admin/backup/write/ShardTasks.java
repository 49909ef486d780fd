package io.ringstream.admin.backup.write;

import static java.util.Objects.requireNonNull;

import io.ringstream.backup.format.BackupManifest;
import io.ringstream.metadata.MetadataCache;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has one replica of each shard run a task, and moves on to another replica if that one fails. */
final class ShardTasks {
  /** A task is hopeless once each replica has had this many permanent failures, on average. */
  private static final int TRIES_PER_REPLICA = 2;

  /** How often a task may start again and get no further, before its steps no longer count. */
  private static final int MAX_SETBACKS = 5;

  private final BackupContext context;
  private final List<Assignment> all;

  /** The orders are by shard. */
  ShardTasks(BackupContext context, List<? extends ShardTask.Order> orders) {
    this.context = context;
    this.all =
        IntStream.range(0, orders.size()).mapToObj(i -> new Assignment(i, orders.get(i))).toList();
  }

  /** Asks about all unfinished tasks. If any has failed, it then throws a {@link Refusal}. */
  void poll() {
    List<CompletableFuture<Optional<BackupProblem>>> replies =
        all.stream().filter(it -> !it.report.done()).map(Assignment::poll).toList();
    Optional<BackupProblem> worst =
        replies.stream()
            .flatMap(reply -> reply.join().stream())
            .max(Comparator.comparing(BackupProblem::isPermanent));
    if (worst.isPresent()) {
      throw worst.get().asRefusal();
    }
  }

  boolean areDone() {
    return all.stream().allMatch(it -> it.report.done());
  }

  /** It never falls, and work that is repeated does not count. */
  long work() {
    return all.stream().mapToLong(it -> it.mostWork).sum();
  }

  /** It also grows while a replica that has taken over reads the files that are already there. */
  long steps() {
    return all.stream().mapToLong(it -> it.steps).sum();
  }

  List<BackupManifest.Shard> written() {
    return all.stream().map(it -> requireNonNull(it.report.written())).toList();
  }

  private final class Assignment {
    private final int shard;
    private final ShardTask.Order order;
    private ShardTask.Report report = ShardTask.Report.at(0);
    private long mostWork;
    private long steps;
    private int setbacks;
    private int failures;
    private int permanentFailures;
    private @Nullable Integer worker;

    Assignment(int shard, ShardTask.Order order) {
      this.shard = shard;
      this.order = order;
    }

    CompletableFuture<Optional<BackupProblem>> poll() {
      MetadataCache cache = context.metadataCache();
      List<Integer> replicas = cache.metadata().readersOf(shard, cache.readiness());
      int node = worker == null ? replicas.get(failures % replicas.size()) : worker;
      worker = node;
      return context
          .peers()
          .call(node, order, BackupContext.TIMEOUT_MILLIS)
          .handle(
              (reply, failure) -> {
                if (failure != null) {
                  return Optional.of(failedAt(node, BackupProblem.of(failure), replicas.size()));
                }
                note(reply);
                return Optional.empty();
              });
    }

    private void note(ShardTask.Report next) {
      if (next.work() > mostWork) {
        mostWork = next.work();
        setbacks = 0;
        permanentFailures = 0;
      }
      if (next.work() < report.work()) {
        setbacks++;
      } else if (next.work() > report.work() && setbacks <= MAX_SETBACKS) {
        steps++;
      }
      report = next;
    }

    private BackupProblem failedAt(int node, BackupProblem problem, int replicas) {
      worker = null;
      failures++;
      permanentFailures += problem.isPermanent() ? 1 : 0;
      return new BackupProblem(
          "Node " + node + ": " + problem.sentence(),
          permanentFailures >= TRIES_PER_REPLICA * replicas);
    }
  }
}
