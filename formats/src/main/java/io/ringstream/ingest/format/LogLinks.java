package io.ringstream.ingest.format;

import io.ringstream.ingest.format.field.Assets;
import io.ringstream.ingest.format.table.NameKind;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Which of a body's links came from logs, and so may get other names once its realms have theirs.
 * Links are counted from 0.
 */
public final class LogLinks {
  private final Supplier<Assets> assets;
  private final BitSet all = new BitSet();
  private final BitSet lastOfRecord = new BitSet();
  private final BitSet needsTwoEntities = new BitSet();
  private final Set<NameKind> titles = EnumSet.noneOf(NameKind.class);

  LogLinks(Supplier<Assets> assets) {
    this.assets = assets;
  }

  void addRecord(int first, int end, boolean keepsSelfLinks) {
    if (first < end) {
      all.set(first, end);
      lastOfRecord.set(end - 1);
      needsTwoEntities.set(first, end, !keepsSelfLinks);
    }
  }

  void addTitle(NameKind title) {
    titles.add(title);
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** Those of tables' columns under which some name got a prefix. */
  public Set<NameKind> titles() {
    return Collections.unmodifiableSet(titles);
  }

  /** Those by which the body was read. */
  Assets assets() {
    return assets.get();
  }

  boolean contains(int link) {
    return all.get(link);
  }

  boolean isLastOfRecord(int link) {
    return lastOfRecord.get(link);
  }

  boolean needsTwoEntities(int link) {
    return needsTwoEntities.get(link);
  }
}
