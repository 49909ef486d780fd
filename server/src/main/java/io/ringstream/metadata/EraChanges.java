package io.ringstream.metadata;

import io.ringstream.metadata.MetadataChange.RetiredStages;
import io.ringstream.metadata.MetadataChange.StagesInMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The small records for what the passing of eras changes in a forest. */
final class EraChanges {
  private EraChanges() {}

  /** Empty if the two differ in anything else. */
  static Optional<List<MetadataChange>> between(Forest before, Forest after) {
    var changes = new ArrayList<MetadataChange>();
    Forest reached = before;
    for (ForestGeneration wanted : after.generations()) {
      ForestGeneration known = before.generation(wanted.id()).orElse(wanted);
      StagesInMemory stages = stagesOf(wanted);
      if (!stages.equals(stagesOf(known))) {
        changes.add(stages);
        known = apply(stages, known);
      }
      if (wanted.directory().retired() != known.directory().retired()) {
        var retired = new RetiredStages(wanted.id(), wanted.directory().retired());
        changes.add(retired);
        known = apply(retired, known);
      }
      reached = reached.with(known);
    }
    return reached.equals(after) ? Optional.of(changes) : Optional.empty();
  }

  static ForestGeneration apply(StagesInMemory change, ForestGeneration generation) {
    RingAssignment ring = generation.ring().only(change.first(), change.first());
    for (StageAssignment stage : change.stages()) {
      ring = ring.with(ring.endStage(), stage);
    }
    return generation.with(ring).with(generation.directory().withSealed(change.sealed()));
  }

  static ForestGeneration apply(RetiredStages change, ForestGeneration generation) {
    return generation.with(
        generation.directory().withRetired(change.count(), generation.ringEpoch()));
  }

  private static StagesInMemory stagesOf(ForestGeneration generation) {
    RingAssignment ring = generation.ring();
    return new StagesInMemory(
        generation.id(), ring.firstStage(), ring.stages(), generation.directory().sealed());
  }
}
