package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.ringstream.api.Json;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  Path glob;
  Numbering numbering = Numbering.UNSTATED;
  BodyFormat format = BodyFormat.EDGES;
  Duration patience = Duration.ZERO;
  FollowedLog log;
  LogReader reader;
  List<Place> places;
  KnownFiles known;

  /** What happens once, just before the file of some name is opened. */
  final Map<String, Step> beforeOpening = new HashMap<>();

  interface Step {
    void take() throws IOException;
  }

  @BeforeEach
  void start() throws IOException {
    follow("log");
  }

  @AfterEach
  void close() throws IOException {
    log.close();
  }

  void open() throws IOException {
    if (log != null) {
      log.close();
    }
    var rotations =
        new Rotations(path, glob, numbering) {
          @Override
          LogFile open(Listed file) throws IOException {
            Step step = beforeOpening.remove(file.path().getFileName().toString());
            if (step != null) {
              step.take();
            }
            return super.open(file);
          }
        };
    log = new FollowedLog(rotations, patience, losses::add);
    reader = new LogReader(log, format, Columns.UNSTATED, false, losses::add);
  }

  void restart() throws IOException {
    open();
    log.recall(known);
    reader.resume(places, null);
  }

  void restartAt(String fileAndLine) throws IOException {
    open();
    log.recall(known);
    reader.resume(places, ResumePoint.parse(dir + "/" + fileAndLine));
  }

  List<String> read() throws IOException {
    log.poll();
    log.poll(); // The first may have met a rotation.
    var lines = new ArrayList<String>();
    for (var batch = reader.next(); batch.isPresent(); batch = reader.next()) {
      new String(batch.get().excerpt().body(), UTF_8).lines().forEach(lines::add);
      places = asStored(batch.get().places());
      known = Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(log.known()), KnownFiles.class);
    }
    return lines;
  }

  static List<Place> asStored(List<Place> places) throws IOException {
    byte[] json = Json.MAPPER.writeValueAsBytes(FollowState.at(places, ""));
    return Json.MAPPER.readValue(json, FollowState.class).places();
  }

  /** Begins anew with a log of that name. */
  void follow(String name) throws IOException {
    path = dir.resolve(name);
    write("");
    open();
    log.start(null);
    log.poll();
    places = log.places();
    known = null;
  }

  /** Begins anew with that format, or with none. */
  void readAs(BodyFormat given) throws IOException {
    format = given;
    follow("log");
  }

  /** Begins anew with {@code --rotated}. */
  void nameRotations(String pattern) throws IOException {
    glob = dir.resolve(pattern);
    follow("log");
  }

  /** Begins anew with {@code --newest-number}. */
  void stateNumbering(Numbering stated) throws IOException {
    numbering = stated;
    follow("log");
  }

  void append(String name, String text) throws IOException {
    stamp(Files.writeString(dir.resolve(name), text, CREATE, APPEND));
  }

  void write(String text) throws IOException {
    stamp(Files.writeString(path, text, CREATE, APPEND));
  }

  Path rename(String name) throws IOException {
    Files.createDirectories(dir.resolve(name).getParent());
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
