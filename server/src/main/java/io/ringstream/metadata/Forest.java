package io.ringstream.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The generations of one view's forest.
 *
 * @param serving the generation that answers
 * @param building the generation that the running job needs, or that replaces a lost one
 */
public record Forest(ForestGeneration serving, @Nullable ForestGeneration building) {
  /** The view of all links that are not muted. Users cannot choose an id like this one. */
  public static final String MAIN_VIEW = "(main)";

  public List<ForestGeneration> generations() {
    return building == null ? List.of(serving) : List.of(serving, building);
  }

  /** Replaces the generation that has the same id, if this forest has one. */
  Forest with(ForestGeneration changed) {
    if (changed.id() == serving.id()) {
      return new Forest(changed, building);
    }
    return building != null && changed.id() == building.id() ? new Forest(serving, changed) : this;
  }
}
