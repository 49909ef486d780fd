package io.ringstream.forest.pairs;

import static java.util.Objects.requireNonNull;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.model.Label;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Goes through a partition of the earlier table, and tells which entries a build forgets. */
public final class EarlierEntries {
  private static final int FILTER_WORDS = 1024;

  private final PairFile.@Nullable Reader reader;
  private final PairFile.Entry entry;
  private final int forgottenHours;
  private final Set<Label> forgottenNames;

  /** A bit for each forgotten name, which spares nearly all others the set. */
  private final long[] filter = new long[FILTER_WORDS];

  private boolean hasEntry;

  /** It opens the file only if the source has a table. */
  public EarlierEntries(TableSource source, Supplier<PagedFile> file) {
    forgottenHours = source.forgottenHours();
    forgottenNames = Set.copyOf(source.forgottenNames());
    forgottenNames.forEach(name -> filter[wordOf(name.low())] |= 1L << name.low());
    reader = source.hasTable() ? new PairFile.Reader(file.get()) : null;
    entry = reader == null ? new PairFile.Entry() : reader.entry;
    hasEntry = reader != null && reader.advance();
  }

  public boolean hasEntry() {
    return hasEntry;
  }

  public PairFile.Entry entry() {
    return entry;
  }

  public boolean isForgotten() {
    return entry.hour < forgottenHours
        || isForgotten(entry.low, entry.high)
        || isForgotten(entry.otherLow, entry.otherHigh);
  }

  public void advance() {
    hasEntry = requireNonNull(reader).advance();
  }

  private boolean isForgotten(long low, long high) {
    return (filter[wordOf(low)] & 1L << low) != 0 && forgottenNames.contains(new Label(high, low));
  }

  private static int wordOf(long low) {
    return (int) (low / Long.SIZE) & (FILTER_WORDS - 1);
  }
}
