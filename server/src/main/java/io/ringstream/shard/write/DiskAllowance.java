package io.ringstream.shard.write;

import io.ringstream.controller.protocol.DiskCredit;
import io.ringstream.controller.protocol.DiskDemand;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts a leader's batches against its {@link DiskCredit}, from when they are taken for the log
 * until a progress report has told the controller of them.
 */
final class DiskAllowance {
  private DiskCredit credit = DiskCredit.SMALL;
  private long grantedMillis;
  private Total taken = Total.NONE;
  private Total stored = Total.NONE;
  private Total reported = Total.NONE;
  private Total largestWaiting = Total.NONE;
  private Total refused = Total.NONE;
  private final Map<String, DiskCredit> takenByToken = new HashMap<>();

  /** A running total, since this leader began. */
  record Total(long bytes, long links) {
    static final Total NONE = new Total(0, 0);

    Total plus(long moreBytes, long moreLinks) {
      return new Total(bytes + moreBytes, links + moreLinks);
    }
  }

  /** What a progress report that is made now includes. */
  Total stored() {
    return stored;
  }

  void grant(DiskCredit granted, Total included, long nowMillis) {
    credit = granted;
    reported = included;
    largestWaiting = Total.NONE;
    grantedMillis = nowMillis;
  }

  /** Whether the credit covers every batch that the queue has yet to release. */
  boolean coversAll(AppendQueue queue, long nowMillis) {
    return covers(stored.plus(queue.bytes(), queue.chargedLinks()), nowMillis);
  }

  boolean covers(PendingBatch batch, long nowMillis) {
    return covers(taken.plus(batch.bytes(), batch.chargedLinks()), nowMillis);
  }

  /** Notes a batch that the last credit did not cover. */
  void noteWaiting(PendingBatch batch) {
    largestWaiting =
        new Total(
            Math.max(largestWaiting.bytes(), batch.bytes()),
            Math.max(largestWaiting.links(), batch.chargedLinks()));
  }

  /**
   * Whether even the greatest credit is too little for the batch, which the next report then says.
   */
  boolean refuses(PendingBatch batch, DiskCredit greatest) {
    boolean refuses = !greatest.covers(batch.bytes(), batch.chargedLinks());
    refused = refuses ? new Total(batch.bytes(), Math.max(1, batch.links())) : refused;
    return refuses;
  }

  /** What a progress report asks for beyond the batches that it includes. */
  DiskDemand takeDemand(Total included) {
    var demand =
        new DiskDemand(
            taken.bytes() - included.bytes() + largestWaiting.bytes(),
            taken.links() - included.links() + largestWaiting.links(),
            refused.links(),
            refused.bytes());
    refused = Total.NONE;
    return demand;
  }

  void noteTaken(PendingBatch batch) {
    taken = taken.plus(batch.bytes(), batch.chargedLinks());
    takenByToken.merge(
        batch.sender().token(),
        new DiskCredit(batch.bytes(), batch.chargedLinks()),
        DiskCredit::plus);
  }

  /** What has been taken from each token since the last call. */
  Map<String, DiskCredit> takeCounts() {
    var counts = new TreeMap<>(takenByToken);
    takenByToken.clear();
    return counts;
  }

  void noteStored(PendingBatch batch) {
    stored = stored.plus(batch.bytes(), batch.chargedLinks());
  }

  private boolean covers(Total total, long nowMillis) {
    return credit
        .aged(nowMillis - grantedMillis)
        .covers(total.bytes() - reported.bytes(), total.links() - reported.links());
  }
}
