package io.ringstream.platform.disk;

import java.util.function.LongSupplier;

/** Ledgers of disks whose free space a test decides. */
public final class TestLedgers {
  private TestLedgers() {}

  /** The disk has a margin of 8 MiB, and no limit, reserve or ballast. */
  public static DiskLedger of(LongSupplier unusedBytes) {
    var ledger = new DiskLedger(unusedBytes, Ballast.NONE);
    ledger.measure(() -> new DiskLedger.Limits(1L << 50, 8 << 20, 0));
    return ledger;
  }
}
