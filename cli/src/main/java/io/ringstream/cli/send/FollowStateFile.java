package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Json;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Home;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps a {@link FollowState} as JSON. It is locked, so two commands never send one log twice. */
final class FollowStateFile implements AutoCloseable {
  private final Path path;
  private final FileChannel lock;

  FollowStateFile(Path file) throws IOException {
    this.path = file.toAbsolutePath();
    try {
      Files.createDirectories(folder());
      this.lock = FileChannel.open(beside(".lock"), CREATE, WRITE);
    } catch (IOException unwritable) {
      throw new Failure("Cannot write " + path + ": name another file with --state.");
    }
    if (lock.tryLock() == null) {
      lock.close();
      throw new Failure(
          "Another command follows this log. To send it to a second cluster, name another file with --state.");
    }
  }

  /** One for each log, in the user's home folder. */
  static Path usualPath(Path log) {
    String hash = Fingerprint.hash(log.toAbsolutePath().normalize().toString().getBytes(UTF_8));
    return Home.folder().resolve("follow", hash + ".json");
  }

  Path path() {
    return path;
  }

  Path folder() {
    return path.resolveSibling(".");
  }

  /** Whether that is the state, or one of the files that serve it. */
  boolean owns(Path file) {
    try {
      return Stream.of(path, beside(".new"), beside(".lock"))
              .anyMatch(it -> it.endsWith(file.getFileName()))
          && Files.isSameFile(folder(), file.resolveSibling("."));
    } catch (IOException noFolder) {
      return false;
    }
  }

  Optional<FollowState> read() throws IOException {
    if (Files.notExists(path)) {
      return Optional.empty();
    }
    try {
      JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(path));
      int version = json.path("version").asInt();
      if (version == FollowState.VERSION) {
        return Optional.of(Json.MAPPER.treeToValue(json, FollowState.class));
      }
      if (version == OldFollowState.VERSION) {
        return Optional.of(Json.MAPPER.treeToValue(json, OldFollowState.class).convert());
      }
    } catch (JacksonException _) {
      // Refused below.
    }
    throw new Failure(
        path
            + " is damaged, or of a newer version. If you delete it, the whole log is sent again.");
  }

  /** Returns once a power cut would leave it there. It holds lines of the log, so it is private. */
  void write(FollowState state) throws IOException {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try (var file =
        FileChannel.open(beside(".new"), Set.of(CREATE, WRITE, TRUNCATE_EXISTING), ownerOnly)) {
      Channels.newOutputStream(file).write(Json.MAPPER.writeValueAsBytes(state));
      file.force(true);
    }
    Files.move(beside(".new"), path, ATOMIC_MOVE);
    try (var folder = FileChannel.open(folder())) {
      folder.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private Path beside(String ending) {
    return path.resolveSibling(path.getFileName() + ending);
  }
}
