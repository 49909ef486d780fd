package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.ClusterId;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.node.check.DataFolderChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to small files that a node writes again, which {@code check} reports all the same. */
class UncheckedFilesTest {
  @TempDir private Path data;

  @BeforeEach
  void makeFolder() throws IOException {
    Files.createFile(data.resolve("lock"));
    new DataFolderIdentity("c", 0).write(data.resolve("identity"));
    TestMetadata.metadataCache(data, TestMetadata.founding(1));
  }

  @Test
  void aClusterIdThatIsCutShortIsReported() throws IOException {
    Files.write(data.resolve(ClusterId.FILE), new byte[3]);

    assertReported(ClusterId.FILE);
  }

  @Test
  void soIsOneThatIsMissing() throws IOException {
    Files.delete(data.resolve(ClusterId.FILE));

    assertReported(ClusterId.FILE);
  }

  @Test
  void soIsALastTimeThatIsCutShort() throws IOException {
    Files.writeString(data.resolve(LastTimeFile.NAME), "0000000176");

    assertReported(LastTimeFile.NAME);
  }

  @Test
  void aSingleNodeThatIsGrowingIsNotToldThatItsReplicaIsCopiedAgain() throws IOException {
    ClusterMetadata alone = TestMetadata.founding(1);
    TestMetadata.metadataCache(
        data,
        alone
            .withPlacement(0, alone.placements().placement(0).towards(List.of(0, 1)))
            .withVersion(9));

    assertThat(DataFolderChecker.of(data).damage())
        .filteredOn(it -> it.fault().contains("shard-0"))
        .singleElement()
        .matches(it -> it.remedy().contains("may be the only complete replica"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shard-0/purged-files",
        "shard-0/links/migrated",
        "control/log/g/copied",
        "forest/1000000000001/0/1-2.run"
      })
  void aDamagedMarkOrFileOfAViewIsReported(String name) throws IOException {
    Files.createDirectories(data.resolve(name).getParent());
    Files.write(data.resolve(name), new byte[40]);

    assertReported(name);
  }

  @Test
  void theScrubRepairsTheIdentity() throws IOException {
    var own = new DataFolderIdentity("c", 0);
    Files.write(data.resolve("identity"), new byte[40]);

    new SmallFileScrubber(data, own).scrub();

    assertThat(DataFolderIdentity.read(data.resolve("identity"))).isEqualTo(own);
  }

  private void assertReported(String name) throws IOException {
    assertThat(DataFolderChecker.of(data).damage())
        .anyMatch(it -> it.toString().contains(data.resolve(name).toString()));
  }
}
