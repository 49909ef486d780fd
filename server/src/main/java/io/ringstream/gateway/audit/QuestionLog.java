package io.ringstream.gateway.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one line of JSON for each question and each page of an export. No question waits for the
 * disk: what cannot be written is counted, and the log says so once it can.
 */
public final class QuestionLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QuestionLog.class);

  static final int MAX_WAITING_BYTES = 8 << 20;
  private static final int BYTES_PER_WRITE = 64 << 10;
  private static final long WRITE_EVERY_MILLIS = 50;
  private static final Duration LAST_WRITE = Duration.ofSeconds(2);

  private final int node;
  private final NumberedFiles files;
  private final LongConsumer onLoss;
  private final Queue<AskedQuestion> waiting = new ConcurrentLinkedQueue<>();
  private final Semaphore room = new Semaphore(MAX_WAITING_BYTES);
  private final AtomicLong unreportedLosses = new AtomicLong();
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("question-log").daemon().factory());
  private boolean isFailing;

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

  public void add(AdmittedRequest call, HttpReply reply, @Nullable Long watermark) {
    add(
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
            reply.body().length));
  }

  void add(AskedQuestion question) {
    if (!offer(question) && !offer(question.shortened())) {
      lose(1);
    }
  }

  private boolean offer(AskedQuestion question) {
    return room.tryAcquire(question.heapBytes()) && waiting.add(question);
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
    do {
      writeSome();
    } while (!waiting.isEmpty());
  }

  private void writeSome() {
    long lost = unreportedLosses.get();
    if (lost == 0 && waiting.isEmpty()) {
      return;
    }
    int taken = 0;
    try {
      var lines = new ByteArrayOutputStream();
      if (lost > 0) {
        encode(new Gap(now(), node, lost), lines);
      }
      while (lines.size() < BYTES_PER_WRITE && !waiting.isEmpty()) {
        AskedQuestion question = waiting.remove();
        room.release(question.heapBytes());
        taken++;
        encode(question, lines);
      }
      files.append(lines.toByteArray());
      unreportedLosses.addAndGet(-lost);
      isFailing = false;
    } catch (IOException failure) {
      lose(taken);
      if (!isFailing) {
        LOG.warn(
            "Questions go unrecorded, because their log cannot be written: {}", failure.toString());
      }
      isFailing = true;
    }
  }

  private void lose(long entries) {
    unreportedLosses.addAndGet(entries);
    onLoss.accept(entries);
  }

  private static void encode(Object entry, ByteArrayOutputStream lines) throws IOException {
    Json.MAPPER.writeValue(lines, entry);
    lines.write('\n');
  }

  private static Instant now() {
    return Instant.ofEpochMilli(System.currentTimeMillis());
  }
}
