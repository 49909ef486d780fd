package io.ringstream.harness.workload;

/**
 * Worms in 24 networks. Fifteen links in sixteen reach a host never seen before. The attacker is
 * the network's first victim or any later one, so links keep reaching back into old stages.
 */
final class Scan implements Workload {
  private static final int LINKS_PER_BATCH = 1024;
  private static final int NETWORKS = 24;

  private final long seed;
  private final int batches;

  Scan(long seed, long links) {
    this.seed = seed;
    this.batches = Math.toIntExact(Math.ceilDiv(links, LINKS_PER_BATCH));
  }

  @Override
  public int batches() {
    return batches;
  }

  @Override
  public int linksPerBatch() {
    return LINKS_PER_BATCH;
  }

  @Override
  public int entities() {
    return Math.multiplyExact(batches, LINKS_PER_BATCH);
  }

  @Override
  public int producer(int index) {
    return index % NETWORKS + NETWORKS * new Dice(~seed, index).skewed(16);
  }

  @Override
  public Batch batch(int index) {
    var dice = new Dice(seed, index);
    Batch batch = Batch.ofSize(LINKS_PER_BATCH);
    int sensor = producer(index);
    long now = millisAt(index);
    int attacker = 0;
    for (int row = 0; row < LINKS_PER_BATCH; row++) {
      if (row % 32 == 0) {
        attacker = dice.oneIn(2) ? index % NETWORKS * LINKS_PER_BATCH : victim(dice, index);
      }
      batch.src()[row] = attacker;
      batch.dst()[row] = dice.oneIn(16) ? victim(dice, index) : index * LINKS_PER_BATCH + row;
      batch.millis()[row] = now + row;
      batch.sensor()[row] = sensor;
      batch.tags()[row] = index % NETWORKS == 7 && dice.oneIn(8) ? Tag.INCIDENT.bit() : 0;
    }
    return batch;
  }

  @Override
  public Naming naming(int entity) {
    return entity % 4 == 3 ? Naming.STRANGER : Naming.HOST;
  }

  /** A host of this batch's network, from this batch or an earlier one. */
  private static int victim(Dice dice, int index) {
    int earlier = index - NETWORKS * dice.below(index / NETWORKS + 1);
    return earlier * LINKS_PER_BATCH + dice.below(LINKS_PER_BATCH);
  }
}
