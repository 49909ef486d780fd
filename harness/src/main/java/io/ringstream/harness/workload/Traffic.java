package io.ringstream.harness.workload;

/** The kinds of workload. */
public enum Traffic {
  /** Entities that recur across days and sensors, with hubs, late times and tags. */
  OFFICE,
  /** Nearly every link brings a new entity. */
  SCAN,
  /** Long chains that merge late, self-links, and names that are long or not ASCII. */
  TANGLE,
  /** The office, with three fifths of its batches from one producer. */
  HOT,
  /** The office, in tiny batches from 40,000 producers in turn. */
  SWARM,
  /**
   * The office over weeks: as in the desk's own history, an entity for about every ninety links.
   */
  WEEKS,
  /** Addresses that keep changing, so that a third of the entities have others hanging on them. */
  ROAMING;

  /** A workload of about that many links. */
  public Workload of(long seed, long links) {
    return switch (this) {
      case OFFICE -> new Office(seed, links, Office.Senders.UNEVEN, 1);
      case WEEKS -> new Office(seed, links, Office.Senders.UNEVEN, 8);
      case SCAN -> new Scan(seed, links);
      case ROAMING -> new Roaming(seed, links);
      case TANGLE -> new Tangle(seed, links);
      case HOT -> new Office(seed, links, Office.Senders.ONE_HOT, 1);
      case SWARM -> new Office(seed, links, Office.Senders.SWARM, 1);
    };
  }
}
