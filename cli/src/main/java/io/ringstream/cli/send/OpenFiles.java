package io.ringstream.cli.send;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Asks Linux who has a file open. It shows other users' processes only to root. */
final class OpenFiles {
  private OpenFiles() {}

  static boolean hasWriter(Path file) throws IOException {
    Path real;
    try {
      real = file.toRealPath();
    } catch (NoSuchFileException deleted) {
      return false;
    }
    return ProcessHandle.allProcesses()
        .flatMap(
            process -> Stream.ofNullable(new File("/proc/" + process.pid() + "/fd").listFiles()))
        .flatMap(Stream::of)
        .anyMatch(descriptor -> writesTo(descriptor.toPath(), real));
  }

  /** False if the file is another user's, or other machines may write to it. */
  static boolean showsWritersOf(Path file) {
    try {
      String user = System.getProperty("user.name");
      return (user.equals("root") || user.equals(Files.getOwner(file).getName()))
          && !Files.getFileStore(file).type().matches("nfs.*|cifs|smb.*|fuse.*|9p|ceph|virtiofs");
    } catch (IOException unknown) {
      return false;
    }
  }

  private static boolean writesTo(Path descriptor, Path file) {
    try {
      return Files.readSymbolicLink(descriptor).equals(file)
          && Files.getPosixFilePermissions(descriptor, NOFOLLOW_LINKS).contains(OWNER_WRITE);
    } catch (IOException closed) {
      return false;
    }
  }
}
