package io.ringstream.platform.loop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The node's standard error, which a thread of its own writes. If whatever reads that stalls, only
 * this thread waits. Lines are then kept up to a limit, and the rest are dropped and counted.
 */
public final class LogOutput extends OutputStream {
  static final int MAX_WAITING_BYTES = 1 << 20;

  /** Roughly the heap that a waiting line takes besides its text. */
  private static final int LINE_OVERHEAD_BYTES = 128;

  /** A caller waits this long for its line, so that a kill does not lose the last ones. */
  private static final Duration LINE_WAIT = Duration.ofMillis(100);

  private static final Duration LAST_WAIT = Duration.ofSeconds(5);
  private static volatile @Nullable LogOutput installed;

  private final PrintStream target;
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log").daemon().factory());
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicLong droppedLines = new AtomicLong();
  private final AtomicLong blockedSeconds = new AtomicLong();

  /** Only the writer's thread uses it. */
  private boolean ended;

  LogOutput(PrintStream target) {
    this.target = target;
  }

  /** Puts one in the place of {@link System#err}. */
  public static LogOutput install() {
    var output = new LogOutput(System.err);
    // This starts the thread, which would otherwise inherit the priority of the first that logs.
    output.awaitWritten(LINE_WAIT);
    System.setErr(new PrintStream(output, false, System.err.charset()));
    installed = output;
    return output;
  }

  /** Makes the sentence the log's last line, whatever other threads log after it. */
  static void endWith(String sentence) {
    LogOutput output = installed;
    if (output == null) {
      System.err.println(sentence);
    } else {
      output.writer.execute(() -> output.passLast(sentence));
    }
  }

  /** Gives the waiting lines a few seconds to get out, before the process ends. */
  public static void drain() {
    LogOutput output = installed;
    if (output != null && output.blockedSeconds.get() < LAST_WAIT.toSeconds()) {
      output.awaitWritten(LAST_WAIT);
    }
  }

  /** Call it once a second. Returns for how many seconds lines have waited, and none got out. */
  public long tick() {
    return blockedSeconds.updateAndGet(before -> waitingBytes.get() == 0 ? 0 : before + 1);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) {
    long ahead = waitingBytes.get();
    if (ahead >= MAX_WAITING_BYTES) {
      droppedLines.incrementAndGet();
      return;
    }
    byte[] line = Arrays.copyOfRange(bytes, from, from + length);
    waitingBytes.addAndGet((long) length + LINE_OVERHEAD_BYTES);
    writer.execute(() -> pass(line));
    if (ahead == 0) {
      awaitWritten(LINE_WAIT);
    }
  }

  void awaitWritten(Duration limit) {
    var written = new CountDownLatch(1);
    writer.execute(written::countDown);
    var _ = Uninterruptibles.awaitUninterruptibly(written, limit);
  }

  private void passLast(String sentence) {
    if (!ended) {
      ended = true;
      target.println(sentence);
      target.flush();
    }
  }

  private void pass(byte[] line) {
    if (ended) {
      return;
    }
    target.write(line, 0, line.length);
    target.flush();
    blockedSeconds.set(0);
    boolean wasLast = waitingBytes.addAndGet(-(long) line.length - LINE_OVERHEAD_BYTES) == 0;
    if (wasLast && droppedLines.get() > 0) {
      target.writeBytes(
          "%d lines of this log were dropped, because its output was blocked\n"
              .formatted(droppedLines.getAndSet(0))
              .getBytes(UTF_8));
      target.flush();
    }
  }
}
