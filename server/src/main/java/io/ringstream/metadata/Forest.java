package io.ringstream.metadata;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The generations of one view's forest.
 *
 * @param serving the generation that answers. Only a view that is not ready has none.
 * @param building the generation that a running job or a refresh needs, or that replaces a lost one
 */
public record Forest(@Nullable ForestGeneration serving, @Nullable ForestGeneration building) {
  /** The view of all links that are not muted. Users cannot choose an id like this one. */
  public static final String MAIN_VIEW = "(main)";

  public static final Forest NONE = new Forest(null, null);

  public List<ForestGeneration> generations() {
    if (serving == null) {
      return building == null ? List.of() : List.of(building);
    }
    return building == null ? List.of(serving) : List.of(serving, building);
  }

  Optional<ForestGeneration> generation(long id) {
    return generations().stream().filter(generation -> generation.id() == id).findFirst();
  }

  public Forest withBuilding(@Nullable ForestGeneration next) {
    return new Forest(serving, next);
  }

  /** Replaces the generation that has the same id, if this forest has one. */
  Forest with(ForestGeneration changed) {
    if (serving != null && changed.id() == serving.id()) {
      return new Forest(changed, building);
    }
    return building != null && changed.id() == building.id() ? new Forest(serving, changed) : this;
  }
}
