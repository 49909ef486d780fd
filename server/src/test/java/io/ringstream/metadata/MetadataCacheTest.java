package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.model.Label;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataCacheTest {
  @Test
  void aFolderTakesNoMetadataOfAnotherClusterEvenIfItHasLostItsOwn(@TempDir Path folder)
      throws IOException {
    long id = TestMetadata.metadataCache(folder, TestMetadata.founding(3)).clusterId();
    Files.delete(folder.resolve("plan"));

    MetadataCache restarted =
        TestMetadata.metadataCache(
            folder, ClusterMetadata.founding(TestMetadata.members(3), new Label(3, 4)));

    assertThat(restarted.latest()).isNull();
    assertThat(restarted.clusterId()).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderWithAJobThatTheClusterForgotDoesNotJoin(
      boolean numberIsReused, @TempDir Path folder) {
    ClusterMetadata older = TestMetadata.founding(3).with(doneCut(1, 1));
    ClusterMetadata lost = older.with(doneCut(2, 2));
    MetadataCache cache = TestMetadata.metadataCache(folder, lost);
    ClusterMetadata next =
        AcceptedLosses.withOneMore(numberIsReused ? older.with(doneCut(2, 3)) : older);

    assertThatThrownBy(() -> askTwice(cache, next))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("the job " + doneCut(2, 2).spec().id());
    assertThat(new MetadataCache(folder.resolve("plan")).metadata().version())
        .isEqualTo(lost.version());
  }

  @Test
  void aPeerDoesNotPassOnAJobThatTheControllerMayHaveLost(@TempDir Path folder) {
    ClusterMetadata older = TestMetadata.founding(3).with(doneCut(1, 1));
    MetadataCache cache = TestMetadata.metadataCache(folder, older);

    passOn(cache, older.withVersion(50), true);
    assertThat(cache.metadata().version()).isEqualTo(older.version());
    passOn(cache, older.withVersion(50), false);
    passOn(cache, older.with(doneCut(2, 2)).withVersion(51), false);
    assertThat(cache.metadata().version()).isEqualTo(50);

    askTwice(cache, AcceptedLosses.withOneMore(older));
    assertThat(cache.metadata().version()).isGreaterThan(51);
  }

  @Test
  void aNodeJoinsThoughAPeerHadALostJobAndALostMember(@TempDir Path folder) {
    ClusterMetadata older = TestMetadata.founding(3);
    MetadataCache cache = TestMetadata.metadataCache(folder, older);
    ClusterMetadata grown = older.withMembers(TestMetadata.members(4), List.of());
    passOn(cache, grown.with(doneCut(1, 1)).withVersion(50), true);

    askTwice(cache, AcceptedLosses.withOneMore(older));

    assertThat(cache.metadata().jobs().ended()).isZero();
    assertThat(cache.metadata().membership().members()).hasSize(3);
  }

  @Test
  void aFolderWhoseJobsTheClusterKeptJoinsAfterALoss(@TempDir Path folder) {
    ClusterMetadata older = TestMetadata.founding(3).with(doneCut(1, 1));
    MetadataCache cache = TestMetadata.metadataCache(folder, older);

    askTwice(cache, AcceptedLosses.withOneMore(older.with(doneCut(2, 2))));

    assertThat(cache.metadata().jobs().ended()).isEqualTo(2);
  }

  @Test
  void aGrownClusterTakesNoMetadataFromADiskThatHasLedAlone(@TempDir Path folder) {
    MetadataCache cache = TestMetadata.metadataCache(folder, TestMetadata.founding(3));

    cache.adopt(MetadataUpdate.of(TestMetadata.founding(1).withVersion(99), 0));

    assertThat(cache.metadata().membership().members()).hasSize(3);
  }

  /** A folder in a file's place fails every read, as a bad sector does. */
  @Test
  void metadataThatCannotBeReadCountsAsDamaged(@TempDir Path folder) throws IOException {
    Path plan = Files.createDirectory(folder.resolve("plan"));

    assertThat(new MetadataCache(plan).latest()).isNull();
  }

  @Test
  void aFolderOfAnEarlierReleaseGetsItsClustersId(@TempDir Path folder) throws IOException {
    long id = TestMetadata.metadataCache(folder, TestMetadata.founding(3)).clusterId();
    Files.delete(folder.resolve(ClusterId.FILE));

    assertThat(new MetadataCache(folder.resolve("plan")).clusterId()).isEqualTo(id).isNotZero();
  }

  @Test
  void aNewNodeGetsYearsOfJobsInInstalmentsAndActsOnNoneOfThem(@TempDir Path folder) {
    ClusterMetadata metadata = TestMetadata.founding(1);
    for (int number = 1; number <= 50; number++) {
      JobRecord.State state = number < 50 ? new JobRecord.Cancelled() : new JobRecord.Queued();
      metadata =
          metadata.with(
              new JobRecord(number, TestMetadata.largeCut(number), number, new long[] {0}, state));
    }
    var metadataCache = new MetadataCache(folder.resolve("plan"));

    int instalments = 0;
    for (; metadataCache.latest() == null && instalments < 50; instalments++) {
      byte[] message = CborCodec.encode(MetadataUpdate.page(metadata, metadataCache.endedJobs()));
      assertThat(message.length).isLessThan(2 << 20);
      // One may come from the controller, and the same again from a neighbour.
      metadataCache.adopt(CborCodec.decode(message, MetadataUpdate.class));
      metadataCache.adopt(CborCodec.decode(message, MetadataUpdate.class));
    }

    assertThat(instalments).isGreaterThan(1);
    assertThat(CborCodec.encode(metadataCache.metadata())).isEqualTo(CborCodec.encode(metadata));
    assertThat(new MetadataCache(folder.resolve("plan")).endedJobs()).isEqualTo(49);
  }

  private static void passOn(MetadataCache cache, ClusterMetadata peers, boolean acceptsLoss) {
    cache.adoptFromPeer(MetadataUpdate.page(peers, cache.endedJobs()), acceptsLoss);
  }

  private static void askTwice(MetadataCache cache, ClusterMetadata controllers) {
    cache.adopt(MetadataUpdate.page(controllers, cache.endedJobs()));
    cache.adopt(MetadataUpdate.page(controllers, cache.endedJobs()));
  }

  private static JobRecord doneCut(int number, int name) {
    var done = new JobRecord.Done(number + 1, 1, 1, true);
    return new JobRecord(number, TestMetadata.largeCut(name), number, new long[] {0}, done);
  }
}
