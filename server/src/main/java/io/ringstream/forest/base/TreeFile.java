package io.ringstream.forest.base;

import static com.google.common.base.Preconditions.checkArgument;

import io.ringstream.forest.MemberAndPathReader.Hop;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.model.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What paths need of a base: the {@link Hook}s of one partition's names, sorted. A leaf has none
 * here, since its name record has its link. One partition also has the tree of the core, in
 * <i>heavy paths</i>: runs of rows in which each is the parent of the next.
 *
 * <pre>
 * header   = shards | bytes of an address | core rows | hooks
 * core row = the link to its parent | its path's first row (3 bytes) | that row's parent + 1 (3)
 * hook     = low half (8) | high half (8) | link | round (2) | the target's halves (8 each)
 * </pre>
 */
public final class TreeFile {
  public static final int CORE_PARTITION = 0;
  public static final int NO_ROW = -1;

  private static final long CORE_OFFSET = PagedFile.PAYLOAD_BYTES;
  private static final int ROWS_PER_PROBE = 48;

  private final AddressPacking packing;
  private final RowTable core;
  private final RowTable hooks;

  /** The part of a heavy path from its first row down to {@code bottom}. */
  private record Run(int top, int bottom) {}

  public TreeFile(PagedFile file) {
    packing = new AddressPacking((int) file.field(0), (int) file.field(1));
    core = new RowTable(file, CORE_OFFSET, file.field(2), coreColumns(packing));
    hooks =
        new RowTable(
            file, hooksOffset(packing, file.field(2)), file.field(3), hookColumns(packing));
  }

  /** Fingerprints are uniform, so interpolation finds one among millions in a few reads. */
  public Optional<Hook> hookOf(Label vertex) {
    double key = (double) (vertex.low() >>> 1);
    double fromKey = 0;
    double toKey = 0x1p63;
    for (long from = 0, to = hooks.rows(); from < to; ) {
      int count = (int) Math.min(ROWS_PER_PROBE, to - from);
      long guess = from + (long) ((key - fromKey) / (toKey - fromKey) * (to - from));
      // The partition's range of keys is not known until both its ends have been read.
      long wanted = from == 0 ? 0 : to == hooks.rows() ? to : guess - count / 2;
      long first = Math.clamp(wanted, from, to - count);
      long[][] rows = hooks.read(first, count);
      if (compare(rows[0], vertex) > 0) {
        to = first;
        toKey = (double) (rows[0][0] >>> 1);
      } else if (compare(rows[count - 1], vertex) < 0) {
        from = first + count;
        fromKey = (double) (rows[count - 1][0] >>> 1);
      } else {
        return Stream.of(rows)
            .filter(row -> compare(row, vertex) == 0)
            .findFirst()
            .map(
                row ->
                    new Hook(
                        vertex, (int) row[3], packing.unpack(row[2]), new Label(row[5], row[4])));
      }
    }
    return Optional.empty();
  }

  /** The first links between two rows of one tree of the core. */
  public List<Hop> walkCore(int fromRow, int toRow, int maxHops) {
    List<Run> up = runsToRoot(fromRow);
    List<Run> down = runsToRoot(toRow);
    checkArgument(up.getLast().top == down.getLast().top, "the rows are in different trees");
    int enter;
    int leave;
    do {
      enter = up.removeLast().bottom;
      leave = down.removeLast().bottom;
    } while (!up.isEmpty() && !down.isEmpty() && up.getLast().top == down.getLast().top);

    var hops = new ArrayList<Hop>();
    up.forEach(run -> cross(run, true, maxHops, hops));
    cross(
        new Run(Math.min(enter, leave) + 1, Math.max(enter, leave)), enter > leave, maxHops, hops);
    down.reversed().forEach(run -> cross(run, false, maxHops, hops));
    return hops;
  }

  private List<Run> runsToRoot(int start) {
    var runs = new ArrayList<Run>();
    for (int at = start; at != NO_ROW; ) {
      long[] row = core.row(at);
      runs.add(new Run((int) row[1], at));
      at = (int) row[2] - 1;
    }
    return runs;
  }

  /** Adds the links between the run's rows and their parents. */
  private void cross(Run run, boolean upward, int maxHops, List<Hop> hops) {
    int count = Math.min(maxHops - hops.size(), run.bottom - run.top + 1);
    List<long[]> rows = List.of(core.read(upward ? run.bottom + 1 - count : run.top, count));
    for (long[] row : upward ? rows.reversed() : rows) {
      hops.add(Hook.hop(packing.unpack(row[0]), upward));
    }
  }

  private static int compare(long[] hook, Label vertex) {
    return hook[0] != vertex.low()
        ? Long.compareUnsigned(hook[0], vertex.low())
        : Long.compareUnsigned(hook[1], vertex.high());
  }

  private static int[] coreColumns(AddressPacking packing) {
    return new int[] {packing.bytes(), 3, 3};
  }

  private static int[] hookColumns(AddressPacking packing) {
    return new int[] {8, 8, packing.bytes(), 2, 8, 8};
  }

  private static long hooksOffset(AddressPacking packing, long coreRows) {
    return RowTable.offsetAfter(CORE_OFFSET, coreRows, coreColumns(packing));
  }

  /** Takes all rows of the core, and then the hooks in order. */
  public static final class Writer {
    private final PagedFileWriter file;
    private final AddressPacking packing;
    private final RowTable.Writer core;
    private RowTable.@Nullable Writer hooks;

    public Writer(PagedFileWriter file, AddressPacking packing) {
      this.file = file;
      this.packing = packing;
      core = new RowTable.Writer(file, CORE_OFFSET, coreColumns(packing));
    }

    public void addCoreRow(long link, int pathStart, int pathParent) {
      core.put(packing.pack(link));
      core.put(pathStart);
      core.put(pathParent + 1L);
    }

    public void addHook(
        long low, long high, long link, int round, long targetLow, long targetHigh) {
      RowTable.Writer table = hooks();
      table.put(low);
      table.put(high);
      table.put(packing.pack(link));
      table.put(round);
      table.put(targetLow);
      table.put(targetHigh);
    }

    public void commit() {
      core.finish();
      hooks().finish();
      file.commitWithHeader(packing.shards(), packing.bytes(), core.rows(), hooks().rows());
    }

    private RowTable.Writer hooks() {
      if (hooks == null) {
        hooks = new RowTable.Writer(file, hooksOffset(packing, core.rows()), hookColumns(packing));
      }
      return hooks;
    }
  }
}
