package io.ringstream.cli.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Files and folders that nobody but their owner can read, at any moment. */
public final class OwnerOnly {
  private OwnerOnly() {}

  public static Path folder(Path path) throws IOException {
    return Files.setPosixFilePermissions(
        Files.createDirectories(path), PosixFilePermissions.fromString("rwx------"));
  }

  /** Replaces the file in one step. */
  public static void write(Path file, String text) throws IOException {
    // A temporary file is born with just these permissions.
    Path draft =
        Files.createTempFile(
            file.toAbsolutePath().getParent(), file.getFileName().toString(), ".new");
    Files.writeString(draft, text);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
