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
  SWARM;

  /** A workload of about that many links. */
  public Workload of(long seed, long links) {
    return switch (this) {
      case OFFICE -> new Office(seed, links, Office.Senders.UNEVEN);
      case SCAN -> new Scan(seed, links);
      case TANGLE -> new Tangle(seed, links);
      case HOT -> new Office(seed, links, Office.Senders.ONE_HOT);
      case SWARM -> new Office(seed, links, Office.Senders.SWARM);
    };
  }
}
