package io.ringstream.harness.faults;

import static java.util.Objects.requireNonNull;

import io.ringstream.harness.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes a dead node's data what a power cut may leave. Any page of an unsynced write may have
 * landed, whatever became of those before it, and a folder may have only the names that were
 * synced. {@link PowerLoss} takes back whole writes, and no names.
 */
final class PowerCut {
  private static final int PAGE = 4096;

  private final RandomGenerator random;
  private final Map<Long, List<PowerLoss.Write>> unsynced;
  private final Map<Long, Map<String, Inode>> syncedNames;
  private final Map<Long, Map<String, Inode>> presentNames = new HashMap<>();
  private final Map<Long, Path> files = new HashMap<>();
  private final Losses losses = new Losses(new ArrayList<>(), new ArrayList<>());

  /** The files that lost pages, and the folders that lost changes to their names. */
  record Losses(List<String> files, List<String> folders) {}

  private record Inode(long number, boolean isFolder) {}

  private PowerCut(Path home, RandomGenerator random) throws IOException {
    this.random = random;
    this.unsynced = PowerLoss.unsyncedByInode(Files.readAllLines(home.resolve("writes")));
    this.syncedNames = readNames(home.resolve("names"));
    index(home.resolve("kept"));
    index(home.resolve("data"));
  }

  /** {@code home} is the folder of the node, with its data and the saboteur's notes. */
  static Losses strike(Path home, RandomGenerator random) throws IOException {
    Path data = home.resolve("data");
    Path after = home.resolve("after");
    var cut = new PowerCut(home, random);
    cut.rebuild(inodeOf(data).number(), after, "");
    Folders.delete(data);
    Folders.delete(home.resolve("kept"));
    Files.move(after, data);
    Files.delete(home.resolve("writes"));
    cut.noteAllAsSynced(data, home.resolve("names"));
    return cut.losses;
  }

  private void rebuild(long folder, Path to, String name) throws IOException {
    Files.createDirectory(to);
    Map<String, Inode> synced = syncedNames.getOrDefault(folder, Map.of());
    Map<String, Inode> present = presentNames.getOrDefault(folder, synced);
    boolean landed = present.equals(synced) || random.nextInt(3) == 0;
    if (!landed) {
      losses.folders().add(name);
    }
    for (Map.Entry<String, Inode> child : (landed ? present : synced).entrySet()) {
      String childName = name + "/" + child.getKey();
      long inode = child.getValue().number();
      if (child.getValue().isFolder()) {
        rebuild(inode, to.resolve(child.getKey()), childName);
      } else {
        Files.write(to.resolve(child.getKey()), tear(inode, childName));
      }
    }
  }

  /** At least one unsynced page is lost, and each of the others may be. */
  private byte[] tear(long inode, String name) throws IOException {
    byte[] bytes = Files.readAllBytes(requireNonNull(files.get(inode), name));
    List<PowerLoss.Write> writes = unsynced.getOrDefault(inode, List.of());
    var dirty = new TreeSet<Long>();
    for (PowerLoss.Write write : writes) {
      for (long page = write.offset() / PAGE; page * PAGE < endOf(write); page++) {
        dirty.add(page);
      }
    }
    if (dirty.isEmpty()) {
      return bytes;
    }
    long surelyLost = List.copyOf(dirty).get(random.nextInt(dirty.size()));
    for (long page : dirty) {
      if (page == surelyLost || random.nextInt(3) == 0) {
        writes.forEach(write -> erase(bytes, write, page));
      }
    }
    losses.files().add(name);
    long syncedSize = writes.getFirst().sizeBefore();
    // The file's new size need not have landed either.
    long size = random.nextBoolean() ? bytes.length : Math.max(syncedSize, surelyLost * PAGE);
    return Arrays.copyOf(bytes, (int) Math.min(size, bytes.length));
  }

  private static void erase(byte[] bytes, PowerLoss.Write write, long page) {
    long from = Math.max(write.offset(), page * PAGE);
    long to = Math.min(Math.min(endOf(write), (page + 1) * PAGE), bytes.length);
    if (from < to) {
      Arrays.fill(bytes, (int) from, (int) to, (byte) 0);
    }
  }

  private static long endOf(PowerLoss.Write write) {
    return write.offset() + write.length();
  }

  private void index(Path folder) throws IOException {
    var names = new TreeMap<String, Inode>();
    try (Stream<Path> children = Files.list(folder)) {
      for (Path child : children.toList()) {
        Inode inode = inodeOf(child);
        names.put(child.getFileName().toString(), inode);
        if (inode.isFolder()) {
          index(child);
        } else {
          files.put(inode.number(), child);
        }
      }
    }
    presentNames.put(inodeOf(folder).number(), names);
  }

  private void noteAllAsSynced(Path data, Path ledger) throws IOException {
    presentNames.clear();
    index(data);
    var lines = new ArrayList<String>();
    presentNames.forEach(
        (folder, names) ->
            lines.add(
                names.entrySet().stream()
                    .map(name -> " " + name.getKey() + "/" + textOf(name.getValue()))
                    .collect(Collectors.joining("", "0 " + folder, " ."))));
    Files.write(ledger, lines);
  }

  /** Of two syncs of a folder, the one that began later counts. A kill may cut a line short. */
  private static Map<Long, Map<String, Inode>> readNames(Path ledger) throws IOException {
    var synced = new HashMap<Long, Map<String, Inode>>();
    var newest = new HashMap<Long, Long>();
    for (String line : Files.readAllLines(ledger)) {
      String[] words = line.split(" ", -1);
      if (!line.endsWith(" .")) {
        continue;
      }
      long began = Long.parseLong(words[0]);
      long folder = Long.parseLong(words[1]);
      if (newest.merge(folder, began, Math::max) == began) {
        var names = new TreeMap<String, Inode>();
        for (int word = 2; word < words.length - 1; word++) {
          String[] parts = words[word].split("/", -1);
          names.put(parts[0], new Inode(Long.parseLong(parts[1]), parts[2].equals("1")));
        }
        synced.put(folder, names);
      }
    }
    return synced;
  }

  private static String textOf(Inode inode) {
    return inode.number() + "/" + (inode.isFolder() ? 1 : 0);
  }

  private static Inode inodeOf(Path path) throws IOException {
    return new Inode((Long) Files.getAttribute(path, "unix:ino"), Files.isDirectory(path));
  }
}
