package io.ringstream.cli.send;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;

/**
 * A CSV log with two writers and a rotator, which take random steps. Only a truncation destroys
 * lines. Its clock is coarse, so files often have the same time.
 */
final class RotatingLog {
  private static final int MAX_ROTATIONS = 12;
  private static final String SAME_ROW = "same," + "x".repeat(700);

  private final Path log;
  private final Random random;
  private final Consumer<String> trace;
  private final boolean hasDumps;
  private final boolean isCopied;
  private final boolean isNumbered;
  private final boolean isCompressed;
  private final String header;
  private final int maxPadding;
  private final List<File> rotated = new ArrayList<>();
  private final Queue<Step> rotation = new ArrayDeque<>();
  private final List<String> written = new ArrayList<>();
  private final List<String> destroyed = new ArrayList<>();
  private final List<String> traceless = new ArrayList<>();
  private final File[] writers = new File[2];
  private File named;
  private boolean awaitsTruncation;
  private long clockMillis = 1_767_225_600_000L;

  private static final class File {
    Path path;

    File(Path path) {
      this.path = path;
    }
  }

  private interface Step {
    void take() throws IOException;
  }

  /** With {@code hasDumps}, every file has one new row between the same 7 KB and the same 7 KB. */
  RotatingLog(Path log, Random random, boolean hasDumps, Consumer<String> trace)
      throws IOException {
    this.hasDumps = hasDumps;
    this.log = log;
    this.random = random;
    this.trace = trace;
    isCopied = random.nextInt(4) == 0;
    isNumbered = random.nextBoolean();
    isCompressed = random.nextBoolean();
    header = List.of("", "src,dst\n", "src,dst," + "x".repeat(5000) + "\n").get(random.nextInt(3));
    maxPadding = random.nextBoolean() ? 1 : 3000;
    create();
    writers[0] = named;
    writers[1] = named;
  }

  List<String> written() {
    return written;
  }

  /** The lines that came between a copy and the truncation. */
  List<String> destroyed() {
    return destroyed;
  }

  /** The destroyed lines whose copy has no record at all, by which it could be known. */
  List<String> traceless() {
    return traceless;
  }

  boolean hasHeader() {
    return !header.isEmpty();
  }

  void step() throws IOException {
    clockMillis += random.nextInt(3) == 0 ? 1000 : 0;
    int writer = random.nextInt(writers.length);
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> write(writers[writer]);
      case 3 -> writers[writer] = named;
      default -> {
        if (rotation.isEmpty() && rotated.size() < MAX_ROTATIONS) {
          planRotation();
        }
        if (!rotation.isEmpty()) {
          rotation.remove().take();
        }
      }
    }
  }

  void finishRotation() throws IOException {
    while (!rotation.isEmpty()) {
      rotation.remove().take();
    }
  }

  private void write(File file) throws IOException {
    String line = "n" + written.size() + "," + "x".repeat(1 + random.nextInt(maxPadding));
    trace.accept("write n" + written.size() + " to " + name(file) + " at " + clockMillis / 1000);
    written.add(line);
    if (awaitsTruncation) {
      destroyed.add(line);
      if (Files.size(log) == header.length()) {
        traceless.add(line);
      }
    }
    stamp(Files.writeString(file.path, line + "\n", APPEND));
  }

  private void planRotation() {
    int count = rotated.size();
    if (isNumbered && count > 0) {
      int pauseAt = random.nextInt(count);
      rotation.add(() -> renumber(0, pauseAt, count));
      rotation.add(() -> renumber(pauseAt, count, count));
    }
    String name = isNumbered ? "log.1" : "log-" + (20_260_101 + count);
    if (isCopied) {
      var copy = new File(log.resolveSibling(name));
      rotated.add(copy);
      rotation.add(() -> copy(copy, random.nextDouble()));
      rotation.add(() -> copy(copy, 1));
      rotation.add(this::begin);
    } else {
      rotated.add(named);
      rotation.add(() -> move(named, name));
      rotation.add(this::create);
    }
    if (isCompressed && count > 0) {
      rotation.add(() -> beginCompression(rotated.get(count - 1)));
      rotation.add(() -> compress(rotated.get(count - 1)));
    }
  }

  private void renumber(int from, int to, int count) throws IOException {
    for (int at = from; at < to; at++) {
      File file = rotated.get(at);
      move(file, "log." + (count - at + 1) + (name(file).endsWith(".gz") ? ".gz" : ""));
    }
  }

  private void create() throws IOException {
    named = new File(log);
    begin();
  }

  private void begin() throws IOException {
    trace.accept("begin the log at " + clockMillis / 1000);
    awaitsTruncation = false;
    stamp(Files.writeString(log, header));
    if (hasDumps) {
      writeSameRows();
      write(named);
      writeSameRows();
    }
  }

  private void writeSameRows() throws IOException {
    written.addAll(Collections.nCopies(10, SAME_ROW));
    stamp(Files.writeString(log, (SAME_ROW + "\n").repeat(10), APPEND));
  }

  private void copy(File copy, double share) throws IOException {
    trace.accept("copy " + share + " to " + name(copy) + " at " + clockMillis / 1000);
    byte[] all = Files.readAllBytes(log);
    stamp(Files.write(copy.path, Arrays.copyOf(all, (int) (share * all.length))));
    awaitsTruncation = share == 1;
  }

  private void move(File file, String name) throws IOException {
    trace.accept("move " + name(file) + " to " + name);
    file.path = Files.move(file.path, log.resolveSibling(name));
  }

  private void beginCompression(File file) throws IOException {
    Files.write(log.resolveSibling(name(file) + ".gz"), new byte[] {0x1f, (byte) 0x8b});
  }

  private void compress(File file) throws IOException {
    trace.accept("compress " + name(file));
    for (int at = 0; at < writers.length; at++) {
      writers[at] = writers[at].equals(file) ? named : writers[at];
    }
    FollowedLogFixture.compress(file.path);
    file.path = log.resolveSibling(name(file) + ".gz");
  }

  private void stamp(Path file) throws IOException {
    Files.setLastModifiedTime(file, FileTime.fromMillis(clockMillis));
  }

  private static String name(File file) {
    return String.valueOf(file.path.getFileName());
  }
}
