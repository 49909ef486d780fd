package io.ringstream.gateway.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.ringstream.api.Json;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.HttpReply;
import io.ringstream.platform.config.SecurityConfig;
import io.ringstream.platform.config.StartupException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one line of JSON for each question and each page of an export. An answer waits for its
 * line. A line that cannot be written is counted, and the log says so once it can.
 */
public final class QuestionLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QuestionLog.class);

  static final int MAX_WAITING_BYTES = 16 << 20;
  private static final long WRITE_EVERY_MILLIS = 5;

  /** Each user has a file. Their syncs overlap, so that a turn takes about as long as one. */
  private static final int MAX_FILES_AT_ONCE = 64;

  private static final Duration LAST_WRITE = Duration.ofSeconds(2);
  private static final Duration OVERDUE = Duration.ofSeconds(5);

  private final int node;
  private final NumberedFiles files;
  private final LongConsumer onLoss;
  private final Queue<Line> waiting = new ConcurrentLinkedQueue<>();
  private final Semaphore room = new Semaphore(MAX_WAITING_BYTES);
  private final AtomicLong unreportedLosses = new AtomicLong();
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("question-log").daemon().factory());
  private final ExecutorService appenders =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("question-sync").daemon().factory());
  private final AtomicBoolean isFailing = new AtomicBoolean();
  private volatile long lastTurnNanos = System.nanoTime();

  private record Line(AskedQuestion question, CompletableFuture<Boolean> isWritten) {}

  private record Gap(Instant time, int node, long lost) {}

  QuestionLog(int node, NumberedFiles files, LongConsumer onLoss) {
    this.node = node;
    this.files = files;
    this.onLoss = onLoss;
  }

  /** {@code onLoss} is told how many entries were lost, on any thread. */
  public static QuestionLog start(int node, SecurityConfig.LogFolder folder, LongConsumer onLoss) {
    try {
      var log =
          new QuestionLog(node, new NumberedFiles(folder.path(), folder.limitBytes()), onLoss);
      log.writer.scheduleWithFixedDelay(log::writeWaiting, 0, WRITE_EVERY_MILLIS, MILLISECONDS);
      return log;
    } catch (IOException failure) {
      throw new StartupException(
          "Cannot write the question-log in %s (%s): name a folder that this node may write to."
              .formatted(folder.path(), failure));
    }
  }

  /** The result says whether the line is on disk. */
  public CompletableFuture<Boolean> add(
      AdmittedRequest call, HttpReply reply, @Nullable Long watermark) {
    return add(
        new AskedQuestion(
            now(),
            node,
            call.caller(),
            call.identity().role(),
            call.clientAddress(),
            call.path(),
            call.asked(),
            reply.status(),
            watermark,
            Math.toIntExact(reply.body().length())));
  }

  /** Long lines get only half of the room, so that they cannot keep out the questions of others. */
  CompletableFuture<Boolean> add(AskedQuestion question) {
    boolean fits = room.availablePermits() - question.heapBytes() >= MAX_WAITING_BYTES / 2;
    var line = new Line(fits ? question : question.shortened(), new CompletableFuture<>());
    if (room.tryAcquire(line.question().heapBytes())) {
      waiting.add(line);
    } else {
      lose(List.of(line));
    }
    return line.isWritten();
  }

  /** Whether writes fail or hang, so that this node answers no question. */
  public boolean isBlocked() {
    return isFailing.get() || System.nanoTime() - lastTurnNanos > OVERDUE.toNanos();
  }

  /** Writes what is waiting, unless the disk hangs. */
  @Override
  public void close() {
    writer.execute(this::writeWaiting);
    writer.shutdown();
    if (!Uninterruptibles.awaitTerminationUninterruptibly(writer, LAST_WRITE)) {
      LOG.warn("The last questions go unrecorded, because their log takes too long to write");
    }
  }

  void writeWaiting() {
    var byUser = new LinkedHashMap<String, List<Line>>();
    for (int left = waiting.size(); left > 0; left--) {
      Line line = waiting.remove();
      byUser.computeIfAbsent(line.question().by(), _ -> new ArrayList<>()).add(line);
    }
    // A load balancer sends no more questions, so only this can show that the disk works again.
    if (isFailing.get() && byUser.isEmpty()) {
      byUser.put("", List.of());
    }
    Iterables.partition(byUser.entrySet(), MAX_FILES_AT_ONCE).forEach(this::writeAtOnce);
    lastTurnNanos = System.nanoTime();
  }

  /** The first user's file also gets the line about lost ones, and needs no other thread. */
  private void writeAtOnce(List<Map.Entry<String, List<Line>>> users) {
    long lost = unreportedLosses.get();
    List<CompletableFuture<Boolean>> others =
        users.stream()
            .skip(1)
            .map(
                user ->
                    CompletableFuture.supplyAsync(
                        () -> write(user.getKey(), user.getValue(), 0), appenders))
            .toList();
    boolean first = write(users.getFirst().getKey(), users.getFirst().getValue(), lost);
    isFailing.set(!others.stream().map(CompletableFuture::join).reduce(first, Boolean::logicalAnd));
  }

  private boolean write(String user, List<Line> lines, long lost) {
    try {
      var text = new ByteArrayOutputStream();
      if (lost > 0) {
        encode(new Gap(now(), node, lost), text);
      }
      for (Line line : lines) {
        encode(line.question(), text);
      }
      files.append(user, text.toByteArray());
      unreportedLosses.addAndGet(-lost);
      lines.forEach(line -> line.isWritten().complete(true));
      return true;
    } catch (IOException failure) {
      // Whoever is refused must find that the node is not ready.
      if (!isFailing.getAndSet(true)) {
        LOG.warn(
            "Questions are refused, because their log cannot be written: {}", failure.toString());
      }
      lose(lines);
      return false;
    } finally {
      lines.forEach(line -> room.release(line.question().heapBytes()));
    }
  }

  private void lose(List<Line> lines) {
    unreportedLosses.addAndGet(lines.size());
    onLoss.accept(lines.size());
    lines.forEach(line -> line.isWritten().complete(false));
  }

  private static void encode(Object entry, ByteArrayOutputStream lines) throws IOException {
    Json.MAPPER.writeValue(lines, entry);
    lines.write('\n');
  }

  private static Instant now() {
    return Instant.ofEpochMilli(System.currentTimeMillis());
  }
}
