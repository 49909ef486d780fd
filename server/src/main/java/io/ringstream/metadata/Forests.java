package io.ringstream.metadata;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The main forest and those of the views, each with its generations.
 *
 * @param views the definitions of all forests but the main one, by id
 * @param lastGenerationId how many generations all forests have had, and builds of exports
 * @param exports oldest first
 */
public record Forests(
    Map<String, Forest> byView,
    Map<String, StoredView> views,
    long lastGenerationId,
    List<StoredExport> exports) {

  public Forest forest(String view) {
    return Objects.requireNonNull(byView.get(view), view);
  }

  public StoredView view(String id) {
    return Objects.requireNonNull(views.get(id), id);
  }

  /** Whether that generation is the one that answers for its forest. */
  public boolean serves(ForestGeneration generation) {
    ForestGeneration serving =
        forest(generation.isOfView() ? generation.scope().id() : Forest.MAIN_VIEW).serving();
    return serving != null && serving.id() == generation.id();
  }

  public List<ForestGeneration> mainGenerations() {
    return forest(Forest.MAIN_VIEW).generations();
  }

  /** What a node does in the main forest's rings, from least to most. */
  public enum RingRole {
    NONE,
    STAGE,
    HEAD
  }

  public RingRole mainRoleOf(int node) {
    if (isMainHead(node)) {
      return RingRole.HEAD;
    }
    return mainGenerations().stream()
            .flatMap(generation -> generation.ring().stages().stream())
            .anyMatch(stage -> stage.host() == node)
        ? RingRole.STAGE
        : RingRole.NONE;
  }

  public boolean isMainHead(int node) {
    return mainGenerations().stream().anyMatch(generation -> generation.head() == node);
  }

  /** The main forest's generation that answers. */
  public ForestGeneration serving() {
    return Objects.requireNonNull(forest(Forest.MAIN_VIEW).serving());
  }

  /** The main forest's next generation. */
  public @Nullable ForestGeneration building() {
    return forest(Forest.MAIN_VIEW).building();
  }

  /** The generations of all byView. */
  public List<ForestGeneration> generations() {
    return byView.values().stream().flatMap(forest -> forest.generations().stream()).toList();
  }

  public Optional<ForestGeneration> generation(long id) {
    return generations().stream().filter(generation -> generation.id() == id).findFirst();
  }

  /** The one export that is being built. */
  public Optional<StoredExport> exporting() {
    return exports.stream().filter(it -> it.phase() == StoredExport.Phase.BUILDING).findFirst();
  }

  public Optional<StoredExport> exportWithBuild(long id) {
    return exporting().filter(export -> export.begun().build() == id);
  }

  /** The generations that await a base, and a stand-in for the export that may run. */
  public List<ForestGeneration> builds() {
    Optional<ForestGeneration> ofExport =
        exporting()
            .filter(_ -> building() == null)
            .flatMap(export -> generation(export.begun().source()).map(export::asGeneration));
    return Stream.concat(generations().stream(), ofExport.stream())
        .filter(generation -> generation.directory().awaitsBase())
        .toList();
  }

  public Optional<ForestGeneration> build(long id) {
    return builds().stream().filter(build -> build.id() == id).findFirst();
  }

  /** Returns the generation of that ring epoch, if the epoch is still current. */
  public Optional<ForestGeneration> generation(RingEpochId ringEpoch) {
    return generation(ringEpoch.generation())
        .filter(generation -> generation.ringEpoch() == ringEpoch.ringEpoch());
  }
}
