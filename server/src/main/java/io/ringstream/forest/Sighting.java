package io.ringstream.forest;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entity that a question asks about, as far as the stages so far know it.
 *
 * @param size 0 if none knows it
 * @param steps if it is traced, where each stage that knows it has it
 */
public record Sighting(Label label, long size, @Nullable List<Step> steps) {

  /** {@code first} is where the list of the set begins, as the set is at this watermark. */
  public record Step(int stage, int block, int root, int first) {}

  public static Sighting of(Label entity) {
    return new Sighting(entity, 0, null);
  }

  public static Sighting traced(Label entity) {
    return new Sighting(entity, 0, List.of());
  }

  public boolean isKnown() {
    return size > 0;
  }

  public boolean isConnectedTo(Sighting other) {
    return isKnown() && label.equals(other.label);
  }
}
