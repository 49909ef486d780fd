package io.ringstream.harness.flood;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a flood can cut. It is always whole batches, of all generators. */
sealed interface Drop {
  /** The id of its cut. */
  String id();

  String predicate();

  boolean covers(int site, BatchKind kind);

  static Stream<Drop> all() {
    return Stream.concat(
        IntStream.rangeClosed(1, Sites.WEEKS_TO_CUT).mapToObj(Weeks::new),
        IntStream.range(0, Sites.SITES).mapToObj(Sensor::new));
  }

  record Weeks(int oldest) implements Drop {
    @Override
    public String id() {
      return "flood-weeks-" + oldest;
    }

    @Override
    public String predicate() {
      return Sites.dropOldest(oldest);
    }

    @Override
    public boolean covers(int site, BatchKind kind) {
      return kind.isWithinWeeks(oldest);
    }
  }

  record Sensor(int ofSite) implements Drop {
    @Override
    public String id() {
      return "flood-sensor-" + ofSite;
    }

    @Override
    public String predicate() {
      return Sites.fromSensors(IntStream.of(ofSite));
    }

    @Override
    public boolean covers(int site, BatchKind kind) {
      return site == ofSite;
    }
  }
}
