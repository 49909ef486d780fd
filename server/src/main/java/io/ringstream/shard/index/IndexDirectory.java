package io.ringstream.shard.index;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the files of one index, such as {@code 1048576-17.index} and {@code 1048576-17.late.index},
 * and recovers them after a crash. The listing is the only manifest.
 */
final class IndexDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(IndexDirectory.class);
  private static final Pattern MAIN_FILE = Pattern.compile("\\d+-(\\d{1,18})\\.index");

  private final Path path;
  private final AtomicLong lastTemporary = new AtomicLong();

  IndexDirectory(Path path) {
    this.path = path;
  }

  /** Lists the whole runs that end by that position, oldest first, and deletes all other files. */
  List<IndexRun> recover(long end) {
    DurableFiles.createDirectories(path);
    // A merged run's name must be durable before its inputs are deleted.
    sync();
    var found = new ArrayList<IndexRun>();
    try (Stream<Path> listing = Files.list(path)) {
      List<Path> files = listing.sorted().toList();
      var unused = new TreeSet<>(files);
      for (Path file : files) {
        IndexRun run = describe(file);
        if (run != null && run.span().to() <= end && unused.containsAll(filesOf(run))) {
          found.add(run);
          filesOf(run).forEach(unused::remove);
        }
      }
      unused.forEach(IndexDirectory::delete);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot open " + path, failure);
    }
    found.sort(Comparator.comparingLong(IndexRun::serial));
    return found;
  }

  Path fileOf(IndexRun run, IndexLayer layer) {
    String kind = layer == IndexLayer.LATE ? ".late" : "";
    return path.resolve(run.span().from() + "-" + run.serial() + kind + IndexRunFile.SUFFIX);
  }

  List<Path> filesOf(IndexRun run) {
    return run.layers().stream().map(layer -> fileOf(run, layer)).toList();
  }

  Path nextTemporaryFile() {
    return path.resolve(lastTemporary.incrementAndGet() + DurableFiles.TEMPORARY_SUFFIX);
  }

  /** Gives a draft's files their names, durably, in place of any files that have those. */
  void admit(RunDraft draft) throws IOException {
    for (Map.Entry<IndexLayer, Path> file : draft.results().entrySet()) {
      Files.move(
          file.getValue(), fileOf(draft.run(), file.getKey()), ATOMIC_MOVE, REPLACE_EXISTING);
    }
    sync();
  }

  void sync() {
    DurableFiles.syncDirectory(path);
  }

  static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot delete " + file, failure);
    }
  }

  /** A copied file has another replica's serial in its footer, so the one in its name counts. */
  private @Nullable IndexRun describe(Path file) throws IOException {
    Matcher name = MAIN_FILE.matcher(String.valueOf(file.getFileName()));
    if (!name.matches()) {
      return null;
    }
    try (IndexRunFile opened = IndexRunFile.open(file)) {
      IndexRun run = opened.run().withSerial(Long.parseLong(name.group(1)));
      return opened.hasAllKeys() && fileOf(run, IndexLayer.MAIN).equals(file)
          ? withLateFile(run)
          : null;
    } catch (CorruptFileException damage) {
      LOG.warn("{}. That part of the index is built again.", damage.getMessage());
      return null;
    }
  }

  /** A run is only as far purged as the older of its files. */
  private IndexRun withLateFile(IndexRun run) throws IOException {
    Path file = fileOf(run, IndexLayer.LATE);
    if (!run.layers().contains(IndexLayer.LATE) || Files.notExists(file)) {
      return run;
    }
    try (IndexRunFile late = IndexRunFile.open(file)) {
      return run.withPurgedThrough(Math.min(run.purgedThrough(), late.run().purgedThrough()));
    }
  }
}
