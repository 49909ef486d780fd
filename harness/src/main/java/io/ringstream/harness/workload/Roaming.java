package io.ringstream.harness.workload;

/**
 * Devices that get a new address for every visit. Each address makes eight links: to two names that
 * nothing else uses, and to earlier addresses, of which the oldest are hubs. So the smallest set of
 * entities that is at one end of every link is a third of them, and grows with the links.
 */
final class Roaming implements Workload {
  private static final int LINKS_PER_BATCH = 1024;
  private static final int LINKS_PER_VISIT = 8;
  private static final int VISITS_PER_BATCH = LINKS_PER_BATCH / LINKS_PER_VISIT;
  private static final int ENTITIES_PER_VISIT = 3;
  private static final int SENSORS = 400;

  private final long seed;
  private final int batches;

  Roaming(long seed, long links) {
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
    return Math.multiplyExact(batches, VISITS_PER_BATCH * ENTITIES_PER_VISIT);
  }

  @Override
  public int producer(int index) {
    return new Dice(~seed, index).skewed(SENSORS);
  }

  @Override
  public Batch batch(int index) {
    var dice = new Dice(seed, index);
    Batch batch = Batch.ofSize(LINKS_PER_BATCH);
    int sensor = producer(index);
    long now = millisAt(index);
    for (int row = 0; row < LINKS_PER_BATCH; row++) {
      int visit = index * VISITS_PER_BATCH + row / LINKS_PER_VISIT;
      int address = visit * ENTITIES_PER_VISIT;
      boolean isToAPeer = row % LINKS_PER_VISIT >= 2 && dice.oneIn(6);
      batch.src()[row] = address;
      batch.dst()[row] =
          isToAPeer ? dice.skewed(visit + 1) * ENTITIES_PER_VISIT : address + 1 + row % 2;
      batch.millis()[row] = now + row;
      batch.sensor()[row] = sensor;
      batch.tags()[row] = sensor % 40 == 7 && dice.oneIn(8) ? Tag.INCIDENT.bit() : 0;
    }
    return batch;
  }

  @Override
  public Naming naming(int entity) {
    return switch (entity % ENTITIES_PER_VISIT) {
      case 0 -> Naming.HOST;
      case 1 -> Naming.ACCOUNT;
      default -> Naming.STRANGER;
    };
  }
}
