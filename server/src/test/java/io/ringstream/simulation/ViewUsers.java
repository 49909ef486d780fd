package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.View;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ViewScope;
import io.ringstream.service.Author;
import io.ringstream.simulation.EventCounts.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The clients that create and delete views, and put every kind of question to them. */
final class ViewUsers {
  private static final int MAX_VIEWS = 4;

  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final List<SimulatedView> views = new ArrayList<>();
  private final Map<SimulatedView, ChangeFollower> followers = new HashMap<>();
  private final Set<String> failed = new HashSet<>();
  private final Set<Object> noted = new HashSet<>();

  ViewUsers(World world, Fleet fleet, Oracle oracle) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
  }

  void start() {
    createOne();
    world.repeat(5 * SECOND, fleet::isStormy, this::createOne);
    world.repeat(150 * MILLI, fleet::isStormy, this::askAny);
    world.repeat(200 * MILLI, fleet::isStormy, this::inspect);
  }

  /** Says whether every view is ready. Only a full disk may have failed one. */
  void review(Consumer<Object> heard, Consumer<Boolean> met) {
    fleet.ask(
        node -> node.views().list(),
        all -> {
          for (View view : all.views()) {
            if (view.state() == View.State.FAILED) {
              assertThat(view.reason()).contains("on the disk of node");
              failed.add(view.id());
            }
          }
          heard.accept(all);
          met.accept(all.views().stream().noneMatch(view -> view.state() == View.State.BUILDING));
        },
        _ -> met.accept(false));
  }

  /** One of each kind for each view that should answer. */
  List<Analysts.Question> questions() {
    return answering().flatMap(view -> questionsAbout(view, true).stream()).toList();
  }

  List<ChangeFollower> followers() {
    return answering().map(followers::get).toList();
  }

  private Stream<SimulatedView> answering() {
    return views.stream().filter(view -> view.exists() && !failed.contains(view.toString()));
  }

  /** Deletes one of the views that the cluster has, and says whether it had none. */
  void deleteAll(Consumer<Boolean> met) {
    fleet.ask(
        node ->
            node.views()
                .list()
                .thenCompose(
                    all ->
                        all.views().isEmpty()
                            ? completedFuture(all)
                            : node.views()
                                .delete(all.views().getFirst().id(), Author.cluster("analyst"))),
        left -> met.accept(left.views().isEmpty()),
        _ -> met.accept(false));
  }

  private void createOne() {
    List<SimulatedView> existing = views.stream().filter(SimulatedView::exists).toList();
    if (existing.size() >= MAX_VIEWS) {
      world.oneOf(existing).delete();
    }
    views.add(new SimulatedView(world, fleet, oracle, "view-" + views.size()));
    SimulatedView view = views.getLast();
    view.create();
    followers.put(view, new ChangeFollower(world, fleet, oracle, view));
    followers.get(view).start(() -> fleet.isStormy() && (view.exists() || view == views.getLast()));
  }

  private void askAny() {
    world
        .oneOf(questionsAbout(world.oneOf(views), false))
        .ask(new Freshness(world.chance(0.4), 0), _ -> {}, _ -> {});
  }

  private List<Analysts.Question> questionsAbout(SimulatedView view, boolean calm) {
    var analysts = new Analysts(world, fleet, oracle, view);
    return Stream.concat(
            analysts.questions().stream(),
            new Investigators(world, fleet, oracle, analysts).questions(calm).stream())
        .toList();
  }

  /** Counts the warnings about refreshes, and the two ways in which a view gets through a job. */
  private void inspect() {
    Host host = world.oneOf(fleet.hosts());
    ClusterMetadata metadata = host.disk().metadata().orElse(null);
    if (metadata == null) {
      return;
    }
    metadata
        .forests()
        .views()
        .forEach(
            (id, view) -> {
              if (view.refreshFailure() != null
                  && noted.add(List.of(id, view.newest().nowMillis()))) {
                world.happened(Event.VIEW_REFRESH_REFUSED, id + ": " + view.refreshFailure());
              }
            });
    for (ForestGeneration generation : metadata.forests().generations()) {
      ViewScope scope = generation.view();
      if (scope != null
          && !scope.harmlessJobs().isEmpty()
          && noted.add(List.of(scope.id(), scope.harmlessJobs()))) {
        world.happened(Event.VIEW_SPARED, scope.id());
      }
      if (scope != null
          && oracle.jobWatermarks().contains(scope.sinceWatermark())
          && noted.add(generation.id())) {
        world.happened(Event.VIEW_SWITCHED_WITH_JOB, scope.id());
      }
    }
  }
}
