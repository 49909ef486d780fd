package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.ringstream.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A followed log in a folder. A poll without a read is what happens while the cluster is down. */
@Timeout(60)
abstract class FollowedLogFixture {
  @TempDir Path dir;

  final List<String> losses = new ArrayList<>();
  long clockMillis = 1_767_225_600_000L;
  Path path;
  RotationGlob glob;
  FollowedLog log;
  LogReader reader;
  FollowState state;

  @BeforeEach
  void start() throws IOException {
    path = dir.resolve("log");
    write("");
    open();
    state = FollowState.at(log.start());
  }

  @AfterEach
  void close() throws IOException {
    log.close();
  }

  void open() {
    log = new FollowedLog(new LogFolder(path, dir, glob), Duration.ZERO, losses::add);
    reader = new LogReader(log, null, losses::add);
  }

  void restart() throws IOException {
    log.close();
    open();
    reader.resume(state);
  }

  List<String> read() throws IOException {
    log.poll();
    var lines = new ArrayList<String>();
    for (var batch = reader.next(); batch.isPresent(); batch = reader.next()) {
      new String(batch.get().excerpt().body(), UTF_8).lines().forEach(lines::add);
      state =
          Json.MAPPER.readValue(
              Json.MAPPER.writeValueAsBytes(batch.get().state()), FollowState.class);
    }
    return lines;
  }

  /** Begins anew with a log of that name. */
  void follow(String name) throws IOException {
    log.close();
    path = dir.resolve(name);
    write("");
    open();
    state = FollowState.at(log.start());
  }

  void append(String name, String text) throws IOException {
    stamp(Files.writeString(dir.resolve(name), text, CREATE, APPEND));
  }

  void write(String text) throws IOException {
    stamp(Files.writeString(path, text, CREATE, APPEND));
  }

  Path rename(String name) throws IOException {
    Path rotated = Files.move(path, dir.resolve(name));
    write("");
    return rotated;
  }

  void copyAndEmpty(String name) throws IOException {
    stamp(Files.copy(path, dir.resolve(name)));
    stamp(Files.writeString(path, ""));
  }

  static void compress(Path file) throws IOException {
    Path packed = file.resolveSibling(file.getFileName() + ".gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      Files.copy(file, out);
    }
    Files.setLastModifiedTime(packed, Files.getLastModifiedTime(file));
    Files.delete(file);
  }

  void stamp(Path file) throws IOException {
    clockMillis += 1000;
    Files.setLastModifiedTime(file, FileTime.fromMillis(clockMillis));
  }
}
