package io.ringstream.harness.faults;

import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.Io;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes from a dead node's files all that it wrote and had not synced. Names stay as they are, so
 * this cannot show a folder that was not synced.
 */
final class PowerLoss {
  record Write(int line, long sizeBefore, long offset, long length) {}

  private PowerLoss() {}

  /** Returns how many writes were lost. */
  static int strike(Path ledger, Path data) {
    Map<Long, List<Write>> unsynced = unsyncedByInode(Io.get(() -> Files.readAllLines(ledger)));
    int lost = 0;
    for (Path file : Folders.files(data).keySet()) {
      var inode = (Long) Io.get(() -> Files.getAttribute(file, "unix:ino"));
      List<Write> writes = unsynced.getOrDefault(inode, List.of());
      Io.run(() -> undo(writes, file));
      lost += writes.size();
    }
    Io.run(() -> Files.delete(ledger));
    return lost;
  }

  static Map<Long, List<Write>> unsyncedByInode(List<String> ledger) {
    var unsynced = new HashMap<Long, List<Write>>();
    var beganByThread = new HashMap<String, Integer>();
    for (int line = 0; line < ledger.size(); line++) {
      String[] words = ledger.get(line).split(" ", -1);
      if (words.length < (words[0].equals("W") ? 5 : 3) || words[words.length - 1].isEmpty()) {
        continue; // The kill came in the middle of this line.
      }
      List<Write> writes = unsynced.computeIfAbsent(Long.valueOf(words[1]), _ -> new ArrayList<>());
      switch (words[0]) {
        case "W" ->
            writes.add(
                new Write(
                    line,
                    Long.parseLong(words[2]),
                    Long.parseLong(words[3]),
                    Long.parseLong(words[4])));
        case "B" -> beganByThread.put(words[2], line);
        default -> {
          int began = beganByThread.getOrDefault(words[2], line);
          writes.removeIf(write -> write.line() < began);
        }
      }
    }
    return unsynced;
  }

  /** The nodes overwrite nothing but the zeros that they have put there beforehand. */
  private static void undo(List<Write> writes, Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long size = writes.stream().mapToLong(Write::sizeBefore).reduce(file.length(), Math::min);
      file.setLength(size);
      for (Write write : writes) {
        file.seek(write.offset());
        file.write(new byte[Math.clamp(size - write.offset(), 0, (int) write.length())]);
      }
    }
  }
}
