package io.ringstream.cli.send;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.send.FollowState.OpenBatch;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.ingest.format.BodyFormat;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * {@code send --follow}: sends a log one batch at a time, and tries each for ever. It goes on
 * watching the log while a batch waits.
 *
 * <pre>
 * store(place after batch 7, batch 7) → send → acknowledged → store(place after batch 8, batch 8)
 * </pre>
 */
final class Follower {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
  private static final Duration SETTLING_LIMIT = Duration.ofSeconds(10);

  private final String producer =
      "send-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  private final Input input;
  private final FollowStateFile stateFile;
  private final FollowedLog log;
  private final LogReader reader;
  private final Destination destination;
  private final SendTotals totals;
  private final Terminal terminal;
  private long nextSequence;
  private boolean hasAskedForFormat;
  private volatile @Nullable Long stopNanos;

  /**
   * @param skipErrors whether the links format skips unreadable records, as the others always do
   * @param token see {@link OpenBatch#token}
   * @param resends whether to send an open batch that the cluster may not know for a retry
   */
  record Destination(
      BiFunction<OpenBatch, BodyFormat, Receipt> cluster,
      boolean skipErrors,
      String token,
      boolean resends) {}

  Follower(
      Input input,
      FollowStateFile stateFile,
      FollowedLog log,
      LogReader reader,
      Destination destination,
      SendTotals totals,
      Terminal terminal) {
    this.input = input;
    this.stateFile = stateFile;
    this.log = log;
    this.reader = reader;
    this.destination = destination;
    this.totals = totals;
    this.terminal = terminal;
  }

  /**
   * Returns once it has been stopped, or a batch has been refused for good.
   *
   * @param resumeAt the value of {@code --resume-at}, or empty
   */
  void run(String resumeAt) throws IOException, InterruptedException {
    log.ignore(stateFile::owns);
    FollowState state = begin(resumeAt);
    while (state.open() == null || deliver(state, state.open())) {
      log.poll();
      boolean isStopped = stopNanos != null;
      LogReader.Batch batch = isStopped ? null : reader.next().orElse(null);
      if (batch != null) {
        state =
            FollowState.at(batch.places(), resumeAt)
                .knowing(log.known())
                .with(open(batch.excerpt()));
        stateFile.write(state);
      } else if (state.open() != null) {
        state = state.with(null);
        stateFile.write(state);
      } else if (isStopped) {
        break; // The log's places may lie past batches that were read ahead.
      } else if (log.places().getLast().hasSentAny()
          && !(log.idlePlaces().equals(state.places())
              && Objects.equals(log.known(), state.known()))) {
        state = FollowState.at(log.idlePlaces(), resumeAt).knowing(log.known());
        stateFile.write(state);
      } else {
        idle();
      }
    }
    terminal.endProgress();
    terminal.note(
        "The next run of this command goes on from here, as " + stateFile.path() + " says.");
  }

  /** Any thread may call this. The batch under way gets a little time to finish. */
  void stop() {
    stopNanos = System.nanoTime();
  }

  private FollowState begin(String resumeAt) throws IOException {
    ResumePoint point = resumeAt.isEmpty() ? null : ResumePoint.parse(resumeAt);
    FollowState state = stateFile.read().orElse(null);
    if (state == null) {
      reader.start(point);
      log.poll();
      state = FollowState.at(log.places(), "");
      stateFile.write(state);
      return state;
    }
    if (point != null && resumeAt.equals(state.resumedAt())) {
      throw new Failure("the last run has already used this --resume-at, so leave it out now.");
    }
    terminal.note(
        "Going on where the last run ended. To send the whole log again, delete "
            + stateFile.path());
    OpenBatch open = state.open();
    if (open != null && open.token().equals(OpenBatch.SURELY_UNSAVED)) {
      open = open(open.excerpt());
    } else if (open != null) {
      requireKnownAsRetry(open);
    }
    state = FollowState.at(state.places(), "").knowing(state.known()).with(open);
    stateFile.write(state);
    log.recall(state.known());
    reader.resume(state.places(), point);
    return state;
  }

  private OpenBatch open(Excerpt excerpt) {
    return new OpenBatch(
        producer, nextSequence++, destination.token(), System.currentTimeMillis(), excerpt);
  }

  private void requireKnownAsRetry(OpenBatch open) {
    Optional<String> risk = Retries.risk(open.token(), open.madeMillis(), destination.token());
    if (risk.isPresent() && !destination.resends()) {
      throw new Failure(lines(open) + risk.get() + Retries.ADVICE);
    }
    risk.ifPresent(it -> totals.warn(lines(open) + it));
  }

  private static String lines(OpenBatch batch) {
    return "Lines %d to %d".formatted(batch.excerpt().firstLine(), batch.excerpt().lastLine());
  }

  private void idle() throws InterruptedException {
    if (reader.needsFormat() && !hasAskedForFormat) {
      hasAskedForFormat = true;
      terminal.note(
          "Waiting for lines that show the format of " + input.name() + ": name it with --format.");
    }
    terminal.progress(totals.progress());
    Thread.sleep(POLL);
  }

  /** Returns whether the cluster has the batch. */
  private boolean deliver(FollowState state, OpenBatch batch)
      throws IOException, InterruptedException {
    BodyFormat format = reader.format();
    var delivery = new FutureTask<>(() -> save(batch, format));
    Thread.startVirtualThread(delivery);
    try {
      while (stopNanos == null || System.nanoTime() - stopNanos < SETTLING_LIMIT.toNanos()) {
        terminal.progress(totals.progress());
        try {
          totals.saved(input, batch.excerpt(), delivery.get(POLL.toNanos(), NANOSECONDS));
          return true;
        } catch (TimeoutException _) {
          log.poll();
        }
      }
      totals.refused(input, batch.excerpt(), Refusal.unavailable("Stopped before a reply came."));
      return false;
    } catch (ExecutionException failure) {
      boolean isSettled = isSettledBy(failure.getCause(), batch, format);
      if (!isSettled && failure.getCause() instanceof Refusal refusal && !refusal.isInDoubt()) {
        stateFile.write(state.with(batch.surelyUnsaved()));
      }
      return isSettled;
    } finally {
      delivery.cancel(true);
    }
  }

  private boolean isSettledBy(@Nullable Throwable failure, OpenBatch batch, BodyFormat format) {
    if (!(failure instanceof Refusal refusal)) {
      totals.fail(String.valueOf(failure), Exit.BUG);
      return false;
    }
    if (refusal.code() == Code.SEQUENCE_REUSED) {
      return true; // The last run saved it, with other options.
    }
    if ((destination.skipErrors() || format != BodyFormat.LINKS)
        && SendTotals.isAllUnreadable(refusal)) {
      totals.unreadable(input, batch.excerpt(), refusal);
      return true;
    }
    totals.refused(input, batch.excerpt(), refusal);
    return false;
  }

  private Receipt save(OpenBatch batch, BodyFormat format) throws InterruptedException {
    boolean hasHadDoubt = !batch.producer().equals(producer);
    while (true) {
      try {
        Receipt receipt = destination.cluster().apply(batch, format);
        if (hasHadDoubt && !destination.resends() && Retries.isTooOld(batch.madeMillis())) {
          totals.warn(lines(batch) + Retries.TOO_OLD);
        }
        return receipt;
      } catch (Refusal refusal) {
        if (!refusal.code().isTemporary()) {
          throw hasHadDoubt ? refusal.afterDoubt() : refusal;
        }
        hasHadDoubt |= refusal.isInDoubt();
        Thread.sleep(RETRY_PAUSE);
      }
    }
  }
}
