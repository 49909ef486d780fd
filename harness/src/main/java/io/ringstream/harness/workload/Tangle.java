package io.ringstream.harness.workload;

/**
 * One long chain, laid in stretches that arrive in a scattered order. Its pieces grow and merge
 * until, near the end, huge groups from different stages join. Between the chain's links come
 * self-links, and repeats with other times, sensors and tags, so a cut breaks the chain in some
 * places and not in others.
 *
 * <pre>
 * entities = the chain, stretch by stretch | one loner for each batch
 * </pre>
 */
final class Tangle implements Workload {
  private static final int LINKS_PER_BATCH = 256;
  private static final int STRETCH = 192;
  private static final int SENSORS = 40;

  /** A prime above any count of batches, so that stepping by it visits every stretch once. */
  private static final long STRIDE = 2_654_435_761L;

  private final long seed;
  private final int batches;

  Tangle(long seed, long links) {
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
    return Math.multiplyExact(batches, STRETCH + 1) + 1;
  }

  @Override
  public int producer(int index) {
    return new Dice(~seed, index).skewed(SENSORS);
  }

  @Override
  public Batch batch(int index) {
    var dice = new Dice(seed, index);
    Batch batch = Batch.ofSize(LINKS_PER_BATCH);
    for (int row = 0; row < LINKS_PER_BATCH; row++) {
      chooseEnds(dice, index, batch, row);
      batch.millis()[row] = millisAt(dice.oneIn(64) ? dice.below(batches) : index) + row;
      batch.sensor()[row] = dice.skewed(SENSORS);
      batch.tags()[row] = dice.oneIn(4) ? dice.below(2 * Tag.FOREIGN.bit()) : 0;
    }
    return batch;
  }

  @Override
  public Naming naming(int entity) {
    return switch (entity % 61) {
      case 0 -> Naming.LONGEST;
      case 1, 2, 3, 5, 8, 13, 21, 34, 55 -> Naming.AWKWARD;
      default -> entity % 2 == 0 ? Naming.HOST : Naming.ACCOUNT;
    };
  }

  private void chooseEnds(Dice dice, int index, Batch batch, int row) {
    int from;
    int to;
    if (row < STRETCH) {
      // 77 has no factor in common with the stretch, so this too is a job that leaves gaps.
      from = start(index) + row * 77 % STRETCH;
      to = from + 1;
    } else if (row == STRETCH) {
      from = to = batches * STRETCH + 1 + index;
    } else {
      from = start(dice.below(index + 1)) + dice.below(STRETCH);
      to = dice.oneIn(8) ? from : from + 1;
    }
    boolean forwards = dice.oneIn(2);
    batch.src()[row] = forwards ? from : to;
    batch.dst()[row] = forwards ? to : from;
  }

  private int start(int index) {
    return Math.floorMod(index * STRIDE + Math.floorMod(seed, batches), batches) * STRETCH;
  }
}
