package io.ringstream.job;

import com.google.common.collect.Maps;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.NameDoubt;
import io.ringstream.metadata.StoredHold;
import io.ringstream.predicate.Formula;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What keeps links from a cut that matches them. The controller accepts a cut only if these are
 * still in force.
 */
record Protections(Map<String, StoredHold> holds, ClockJumps jumps) {
  static final Protections NONE = new Protections(Map.of(), ClockJumps.NONE);

  static Protections of(ClusterMetadata metadata) {
    return of(metadata.retention().holds(), metadata);
  }

  /** With holds that may be newer than the metadata. */
  static Protections of(Map<String, StoredHold> holds, ClusterMetadata metadata) {
    return new Protections(
        new TreeMap<>(Maps.transformValues(holds, it -> it.atLevel(metadata.featureLevel()))),
        new ClockJumps(metadata.clockJumps()));
  }

  /** The links that the holds keep because names may have changed. */
  List<Formula> inDoubt() {
    return holds.values().stream()
        .flatMap(hold -> Stream.ofNullable(hold.doubt()))
        .map(NameDoubt::links)
        .distinct()
        .toList();
  }

  /** A text that differs whenever they may keep other links. */
  String fingerprint() {
    return StoredHold.predicates(holds)
        + (inDoubt().isEmpty() ? "" : inDoubt().toString())
        + (jumps.all().isEmpty() ? "" : jumps.all().toString());
  }
}
