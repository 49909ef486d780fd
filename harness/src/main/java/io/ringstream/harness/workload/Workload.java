package io.ringstream.harness.workload;

import java.time.Duration;
import java.time.Instant;

/**
 * A stream of batches whose times span {@link #DAYS} days. Entities are numbered densely from 0,
 * which lets the oracle keep them in plain arrays.
 */
public interface Workload {
  Instant START = Instant.parse("2026-03-01T00:00:00Z");
  int DAYS = 37;

  int batches();

  int linksPerBatch();

  /** Every entity's number is below this. Not every such number need appear in a link. */
  int entities();

  Batch batch(int index);

  int producer(int index);

  Naming naming(int entity);

  default String name(int entity) {
    return naming(entity).name(entity);
  }

  /** The number of the entity with that name, or -1 if this workload has none. */
  default int entity(String name) {
    for (Naming naming : Naming.values()) {
      int entity = naming.guess(name);
      if (entity >= 0 && entity < entities() && name(entity).equals(name)) {
        return entity;
      }
    }
    return -1;
  }

  /** What the sensors' clocks read when that batch is sent. */
  default long millisAt(int index) {
    return START.toEpochMilli() + Duration.ofDays(DAYS).toMillis() * index / batches();
  }

  static Instant day(int day) {
    return START.plus(Duration.ofDays(day));
  }
}
