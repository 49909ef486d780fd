package io.ringstream.shard.dedup;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's files of producers, a small LSM tree. Replicas merge their files at their own pace,
 * but any files that cover the calendar's spills give the same answers. Any thread may call it.
 */
public final class ProducerArchive implements AutoCloseable {
  public static final String FOLDER = "producers";

  private static final Logger LOG = LoggerFactory.getLogger(ProducerArchive.class);

  private final Path folder;
  private final List<Run> runs = new ArrayList<>();

  /** Files that could not be read, which may pass. The next to be tried again comes first. */
  private final SequencedSet<SpillRange> unreadable = new LinkedHashSet<>();

  private ProducerCalendar.Spills spills;
  private volatile Cover sound = new Cover(List.of(), OptionalInt.empty());
  private volatile int snapshotSpills;
  private volatile int settledSpills;
  private volatile boolean isLostEverywhere;
  private boolean closed;

  /** An open file, and what is known of it. */
  static final class Run {
    final ProducerFile file;
    volatile ProducerFilter filter = ProducerFilter.NONE;

    /** Whether the maintenance loop has read all of it since the last scrub began. */
    boolean verified;

    private boolean damaged;

    private Run(ProducerFile file) {
      this.file = file;
    }

    SpillRange range() {
      return file.range();
    }
  }

  /** The fewest runs that cover the spills, newest first, down to the first that is missing. */
  record Cover(List<Run> runs, OptionalInt missing) {}

  /** The result of looking a producer up. */
  public sealed interface Lookup {
    record Found(ProducerRecord producer) implements Lookup {}

    record Absent() implements Lookup {}

    /** A file that may hold the producer is missing or damaged. */
    record Unknown() implements Lookup {}
  }

  /** Opens the files of a snapshot. Later ones become spares, and the log makes them again. */
  public ProducerArchive(Path folder, ProducerCalendar.Spills spills) {
    this.folder = folder;
    this.spills = spills;
    this.snapshotSpills = spills.end();
    for (Path file : list(folder)) {
      if (SpareFile.of(file).isEmpty()) {
        SpillRange.ofFile(file)
            .filter(range -> range.to() <= spills.end())
            .ifPresentOrElse(this::admit, () -> SpareFile.keep(file, folder));
      }
    }
    require(spills);
  }

  /** Whether the files in the folder cover all those spills. For tools. */
  public static boolean hasFilesFor(Path folder, ProducerCalendar.Spills spills) {
    List<SpillRange> present =
        list(folder).stream().flatMap(file -> SpillRange.ofFile(file).stream()).toList();
    return IntStream.range(spills.first(), spills.end())
        .allMatch(spill -> present.stream().anyMatch(range -> range.contains(spill)));
  }

  /** Makes spares in {@code folder} of all files that a replay has written elsewhere. */
  public static void keepAsSpares(Path replayed, Path folder) {
    list(replayed).forEach(file -> SpareFile.keep(file, folder));
  }

  /**
   * Writes one spill durably, and returns its digest. It counts from the next call of {@link
   * #require}.
   */
  public long write(int spill, List<ProducerRecord> producers) {
    List<ProducerRow> rows =
        producers.stream()
            .flatMap(ProducerRecord::rows)
            .sorted(Comparator.comparing(ProducerRow::key))
            .toList();
    Hasher hasher = Hashing.murmur3_128().newHasher().putInt(spill);
    rows.forEach(row -> hasher.putBytes(row.toBytes()));
    long digest = hasher.hash().asLong();
    try (PagedFileWriter pages = create(SpillRange.of(spill), "spill")) {
      var writer = new ProducerFile.Writer(pages);
      rows.forEach(writer::add);
      writer.commit(digest);
    }
    admit(SpillRange.of(spill));
    return digest;
  }

  public synchronized void require(ProducerCalendar.Spills required) {
    spills = required;
    sound = cover(run -> !run.damaged);
  }

  /** A durable snapshot includes that many spills, so no restart will drop their files. */
  public void noteSnapshot(int spillCount) {
    snapshotSpills = spillCount;
  }

  /** That many spills precede an acknowledged link, so no new epoch will go on without them. */
  public void noteSettled(int spillCount) {
    settledSpills = spillCount;
  }

  public synchronized boolean hasMade(int spill) {
    return spill < spills.end();
  }

  /** Until a damaged file has been replaced, its sound pages still answer. */
  public synchronized Lookup find(String producer) {
    if (closed) {
      return new Lookup.Unknown();
    }
    Cover cover = isComplete() ? sound : cover(_ -> true);
    ProducerRow.Key key = ProducerRow.Key.of(producer);
    for (Run run : cover.runs()) {
      try {
        List<ProducerRow> rows = run.filter.mayContain(key) ? run.file.find(key) : List.of();
        if (!rows.isEmpty()) {
          return new Lookup.Found(ProducerRecord.of(producer, rows));
        }
      } catch (CorruptPageException damage) {
        noteDamage(damage);
        return new Lookup.Unknown();
      }
    }
    return cover.missing().isEmpty() ? new Lookup.Absent() : new Lookup.Unknown();
  }

  /** Serves another replica. It declines if the two are too far apart in the log for now. */
  public synchronized FetchProducers.Response serve(FetchProducers request) {
    if (closed || request.spill() < spills.first() || request.spill() >= spills.end()) {
      throw RpcException.declined("this replica does not keep that spill of producers");
    }
    List<Run> holders =
        runs.stream().filter(run -> !run.damaged && run.range().contains(request.spill())).toList();
    if (holders.isEmpty()) {
      return new FetchProducers.Response(null);
    }
    ProducerFile file =
        holders.stream()
            .filter(run -> run.range().to() <= request.spillCount())
            .findFirst()
            .orElseThrow(() -> RpcException.declined("that file of producers has later spills"))
            .file;
    return new FetchProducers.Response(partOf(file, request));
  }

  /** Serves a file or a spare that the asker's digests vouch for, if there is one. */
  public synchronized Optional<FetchProducers.Part> lend(FetchProducers request) {
    if (closed || request.digests() == null) {
      return Optional.empty();
    }
    var digests = new SpillDigests(request.spillCount(), request.digests());
    return runs.stream()
        .filter(run -> !run.damaged && run.range().contains(request.spill()))
        .filter(run -> digests.vouchFor(run.range(), run.file.digest()))
        .findFirst()
        .map(run -> partOf(run.file, request))
        .or(() -> spareWith(request.spill(), digests).flatMap(spare -> partOf(spare, request)));
  }

  private FetchProducers.Part partOf(ProducerFile file, FetchProducers request) {
    try {
      return file.part(request.firstPage());
    } catch (CorruptPageException damage) {
      noteDamage(damage);
      throw RpcException.declined("that file of producers is damaged");
    }
  }

  private static Optional<FetchProducers.Part> partOf(SpareFile spare, FetchProducers request) {
    try (var file = new ProducerFile(spare.path(), spare.range())) {
      return Optional.of(file.part(request.firstPage()));
    } catch (CorruptPageException _) {
      return Optional.empty();
    }
  }

  /** Whether every spill is in a file that is not known to be damaged. It never blocks. */
  public boolean isComplete() {
    return sound.missing().isEmpty();
  }

  /** Whether it lacks a file that another replica may have. It never blocks. */
  public boolean awaitsFiles() {
    return !isComplete() && !isLostEverywhere;
  }

  /** Whether it lacks a file, and every other replica has answered that it does too. */
  public boolean isLostEverywhere() {
    return isLostEverywhere;
  }

  void noteLostEverywhere(boolean isLost) {
    isLostEverywhere = isLost;
  }

  /** The size of the files that lookups use. It never blocks. */
  public long bytes() {
    return sound.runs().stream().mapToLong(run -> run.file.bytes()).sum();
  }

  @Override
  public synchronized void close() {
    closed = true;
    runs.forEach(run -> run.file.close());
  }

  Cover soundCover() {
    return sound;
  }

  synchronized ProducerCalendar.Spills spills() {
    return spills;
  }

  boolean survivesRestart(Run run) {
    return run.range().to() <= snapshotSpills;
  }

  /** A file that mixed a lost spill with others would be of no use for those. */
  boolean mayMerge(Run run) {
    return survivesRestart(run) && run.range().to() <= settledSpills;
  }

  /** Returns whether a spare had that spill. */
  synchronized boolean takeBack(int spill) {
    Optional<SpareFile> spare = spareWith(spill, spills.digests());
    spare.ifPresent(
        it -> {
          DurableFiles.move(it.path(), it.range().fileIn(folder));
          admit(it.range());
        });
    return spare.isPresent();
  }

  /** Only for a replica that has caught up. */
  void deleteSparesIfComplete() {
    // Spares that come later than this list may be for spills that are missing by then.
    List<SpareFile> spares = spares();
    if (isComplete()) {
      spares.forEach(spare -> DurableFiles.deleteTree(spare.path()));
    }
  }

  private Optional<SpareFile> spareWith(int spill, SpillDigests digests) {
    return spares().stream()
        .filter(it -> it.range().contains(spill) && digests.vouchFor(it.range(), it.digest()))
        .findFirst();
  }

  private List<SpareFile> spares() {
    return list(folder).stream().flatMap(file -> SpareFile.of(file).stream()).toList();
  }

  PagedFileWriter create(SpillRange range, String writer) {
    DurableFiles.createDirectories(folder);
    return ProducerFile.newPages(folder, range, writer);
  }

  /** Opens a finished file, in place of a damaged one that had its name. */
  synchronized void admit(SpillRange range) {
    remove(run -> run.range().equals(range));
    unreadable.remove(range);
    try {
      runs.add(new Run(open(range)));
    } catch (CorruptPageException _) {
      noteUnreadable(range);
    }
    require(spills);
  }

  /** The next file that could not be read and has that spill. Each call moves on to another. */
  synchronized Optional<SpillRange> unreadableWith(int spill) {
    Optional<SpillRange> next = unreadable.stream().filter(it -> it.contains(spill)).findFirst();
    next.ifPresent(unreadable::addLast);
    return next;
  }

  /** Opens a file that no lookup uses. The caller closes it. */
  ProducerFile open(SpillRange range) {
    return new ProducerFile(range.fileIn(folder), range);
  }

  synchronized void noteDamage(CorruptPageException damage) {
    for (Run run : runs) {
      if (!run.damaged && run.range().pagesId().equals(damage.file())) {
        run.damaged = true;
        noteUnreadable(run.range());
      }
    }
    require(spills);
  }

  /** Deletes the files that have expired, and those that others have replaced for good. */
  void deleteNeedless() {
    remove(run -> isNeedless(run.range()))
        .forEach(run -> DurableFiles.deleteTree(run.range().fileIn(folder)));
    forgetNeedlessUnreadable().forEach(range -> DurableFiles.deleteTree(range.fileIn(folder)));
  }

  private synchronized List<SpillRange> forgetNeedlessUnreadable() {
    List<SpillRange> needless = unreadable.stream().filter(this::isNeedless).toList();
    needless.forEach(unreadable::remove);
    return needless;
  }

  private boolean isNeedless(SpillRange range) {
    return range.to() <= spills.first()
        || (isComplete()
            && range.to() <= spills.end()
            && sound.runs().stream()
                .filter(other -> other.range().overlaps(range))
                .allMatch(other -> !other.range().equals(range) && survivesRestart(other)));
  }

  private synchronized List<Run> remove(Predicate<Run> which) {
    List<Run> removed = runs.stream().filter(which).toList();
    runs.removeAll(removed);
    removed.forEach(run -> run.file.close());
    return removed;
  }

  private Cover cover(Predicate<Run> usable) {
    var chosen = new ArrayList<Run>();
    for (int end = spills.end(); end > spills.first(); end = chosen.getLast().range().from()) {
      int spill = end - 1;
      Optional<Run> longest =
          runs.stream()
              .filter(run -> usable.test(run) && run.range().contains(spill))
              .min(Comparator.comparingInt(run -> run.range().from()));
      if (longest.isEmpty()) {
        return new Cover(List.copyOf(chosen), OptionalInt.of(spill));
      }
      chosen.add(longest.get());
    }
    return new Cover(List.copyOf(chosen), OptionalInt.empty());
  }

  private void noteUnreadable(SpillRange range) {
    unreadable.add(range);
    LOG.warn("{} is damaged, and will be fetched from another replica", range.fileIn(folder));
  }

  private static List<Path> list(Path folder) {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot list " + folder, failure);
    }
  }
}
