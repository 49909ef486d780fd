package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.loop.ManualEventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataNewsTest {
  private static final int NODE = 3;
  private static final UnaryOperator<ForestGeneration> OPEN =
      it -> it.with(it.ring().with(it.ring().endStage(), new StageAssignment(5, 77)));
  private static final UnaryOperator<ForestGeneration> SEAL =
      it -> it.with(it.directory().withSealed(it.directory().sealed() + 1));
  private static final UnaryOperator<ForestGeneration> RETIRE =
      it -> it.with(it.directory().withRetired(it.directory().sealed(), it.ringEpoch()));
  private static final UnaryOperator<ForestGeneration> FREE =
      it -> it.with(it.ring().only(it.directory().retired(), it.ring().endStage()));

  private final MetadataPublisher publisher = new MetadataPublisher();
  private ClusterMetadata newest = TestMetadata.laidOutWithHome(64, 0);
  private long history = 41;
  private Path file;
  private MetadataCache cache;

  @BeforeEach
  void hearTheFirstVersion(@TempDir Path folder) {
    file = folder.resolve("plan");
    cache = new MetadataCache(file);
    assertThat(catchUp().isWhole()).isTrue();
  }

  @Test
  void eachStepOfAnEraTakesAFewBytes() {
    for (UnaryOperator<ForestGeneration> step : List.of(OPEN, SEAL, RETIRE, FREE)) {
      commit(step);

      assertThat(catchUp().encoded()).hasSizeLessThan(150);
    }
  }

  @Test
  void onlyTheRetiringOfAnEraIsStored() throws CorruptFileException {
    long before = newest.version();
    commit(OPEN);
    catchUp();
    commit(SEAL);
    catchUp();
    assertThat(MetadataCache.read(file).version()).isEqualTo(before);

    commit(RETIRE);
    catchUp();

    assertThat(CborCodec.encode(MetadataCache.read(file))).isEqualTo(CborCodec.encode(newest));
  }

  @Test
  void aNewRingEpochIsStored() throws CorruptFileException {
    commit(it -> it.restartedFrom(it.base()));
    catchUp();

    assertThat(MetadataCache.read(file).version()).isEqualTo(newest.version());
  }

  @Test
  void aNodeThatMissedSomeVersionsGetsTheirSum() {
    List.of(OPEN, SEAL, RETIRE, FREE, OPEN).forEach(this::commit);
    commitAll(newest.withHolds(Map.of("case", new StoredHold("true", 1, "a", 0, List.of()))));

    assertThat(catchUp().isWhole()).isFalse();
  }

  @Test
  void nodesThatLackTheSameShareOneEncoding() {
    commit(OPEN);

    assertThat(newsFor(NODE + 1)).isSameAs(newsFor(NODE));
  }

  @Test
  void aNodeThatIsFarBehindGetsTheWhole() {
    for (int era = 0; era < MetadataPublisher.MAX_VERSIONS; era++) {
      commit(SEAL);
      newsFor(NODE + 1);
    }

    assertThat(catchUp().isWhole()).isTrue();
  }

  @Test
  void changesThatMayNotFitAMessageComeAsPagesOfTheWhole() {
    ClusterMetadata next = newest;
    for (int job = 1; job <= 4; job++) {
      var queued = new JobRecord.Queued();
      next = next.with(new JobRecord(job, TestMetadata.largeCut(job), 1, new long[64], queued));
    }
    commitAll(next);

    assertThat(catchUp().isWhole()).isTrue();
  }

  @Test
  void changesOfAnotherHistoryAreNeitherSentNorApplied() {
    ClusterMetadata shared = newest;
    history++;
    newsFor(NODE + 1);
    commit(OPEN);

    cache.adopt(MetadataNews.between(history, shared, newest));

    assertThat(cache.version()).isEqualTo(shared.version());
    assertThat(catchUp().isWhole()).isTrue();
  }

  @Test
  void aCopyWithoutSecretsIsNeverTheBaseOfChanges() {
    commit(OPEN);

    assertThat(newsFor(64).source()).isEqualTo(MetadataNews.NO_SOURCE);
  }

  @Test
  void anEarlierLevelLogsTheWholeForest() {
    ClusterMetadata old = newest.withFeatureLevel(FeatureLevels.SECOND);

    assertThat(MetadataChanges.between(old, old.with(SEAL.apply(old.forests().serving()))))
        .hasOnlyElementsOfType(MetadataChange.ForestOfView.class);
  }

  @Test
  void nothingActsOnAVersionUntilAnotherThreadHasStoredIt(@TempDir Path folder) {
    var owner = new ManualEventLoop();
    var writer = new ManualEventLoop();
    cache = MetadataCache.onLoops(folder.resolve("plan"), owner, writer);
    cache.adopt(newsFor(NODE));
    for (int file = 0; file < 2; file++) {
      writer.runFor(1);
      owner.runFor(1);
    }
    long before = newest.version();
    commit(SEAL.andThen(RETIRE)::apply);
    MetadataNews retiring = newsFor(NODE);
    ClusterMetadata retired = newest;
    commit(OPEN);

    cache.adopt(retiring);
    var later = cache.adopt(MetadataNews.between(history, retired, newest));
    owner.runFor(100);
    assertThat(cache.version()).isEqualTo(before);
    assertThat(later).isNotDone();

    writer.runFor(1);
    owner.runFor(1);
    assertThat(later).isDone();
    assertThat(cache.version()).isEqualTo(newest.version());
  }

  private void commit(UnaryOperator<ForestGeneration> step) {
    commitAll(newest.with(step.apply(newest.forests().serving())));
  }

  private void commitAll(ClusterMetadata next) {
    newest = MetadataChanges.apply(MetadataChanges.between(newest, next), newest);
  }

  private MetadataNews newsFor(int node) {
    return publisher.newsFor(
        new MetadataPublisher.Copy(node, cache.source(), cache.version(), cache.endedJobs()),
        newest,
        history);
  }

  private MetadataNews catchUp() {
    MetadataNews news = newsFor(NODE);
    cache.adopt(news);
    assertThat(CborCodec.encode(cache.metadata())).isEqualTo(CborCodec.encode(newest));
    return news;
  }
}
