package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The same faults in a build that starts from a table of pairs, and faults of that table. The cut's
 * predicate gives no names, so the shards must list them.
 */
class FoldRecoveryTest extends BuildRecoveryTest {
  @Override
  boolean keepsPairs() {
    return true;
  }

  @Override
  String predicate() {
    return "src.endsWith('n400')";
  }

  /** The table gets every link but those of the last batch. */
  @Override
  void saveLinks() {
    for (int batch = 0; batch < BATCHES - 1; batch++) {
      saveScatteredLinks(batch);
    }
    world.runFor(30 * SECOND);
    saveScatteredLinks(BATCHES - 1);
  }

  @Override
  int copiesOfALink() {
    return 4;
  }

  /** The first gives up its table, and the second its base. */
  @Override
  int buildsWithoutRoom() {
    return 2;
  }

  @Test
  void theCutStartsFromTheTableAndForgetsOnlyItsName() {
    awaitStep(0);

    assertThat(furthest.spec().table().generation()).isEqualTo(before);
    assertThat(furthest.reach().names()).containsExactly("n400");
    assertThatTheCutTakesEffectIn(before + 1);
    awaitCut(Job::purged);
    assertThat(fleet.hosts()).allSatisfy(host -> assertThat(forestOf(host)).doesNotExist());
  }

  @Test
  void aDamagedTableIsReadFromAnotherReplica() {
    List<Host> replicas = replicasOfTheFirstPartition();
    assertThat(replicas).hasSize(3);

    replicas.stream().limit(2).forEach(this::damageTable);

    assertThatTheCutTakesEffectIn(before + 1);
  }

  @Test
  void ifEveryCopyOfATableIsDamagedAllLinksAreRead() {
    replicasOfTheFirstPartition().forEach(this::damageTable);

    assertThatTheCutTakesEffectIn(before + 2);
  }

  private List<Host> replicasOfTheFirstPartition() {
    return fleet.hosts().stream().filter(host -> Files.exists(tableOf(host))).toList();
  }

  private void damageTable(Host host) {
    assertThat(host.disk().damage(tableOf(host)::equals)).isNotNull();
  }

  private Path tableOf(Host host) {
    return forestOf(host).resolve("0/0-1.pairs");
  }

  private Path forestOf(Host host) {
    return host.disk().data().resolve("forest/" + before);
  }
}
