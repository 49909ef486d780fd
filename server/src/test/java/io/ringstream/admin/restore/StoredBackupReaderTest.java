package io.ringstream.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.ManifestFile;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoredBackupReaderTest {
  private final BackupManifest monday = backup("desk", "monday", 1);
  private final BackupManifest tuesday = backup("desk", "tuesday", 2);

  @Test
  void theNewestBackupIsChosenUnlessOneIsNamed() {
    List<ManifestFile> all = filesOf(monday, tuesday);

    assertThat(StoredBackupReader.choose(all, null)).isEqualTo(tuesday);
    assertThat(StoredBackupReader.choose(all, "monday")).isEqualTo(monday);
    assertThatThrownBy(() -> StoredBackupReader.choose(all, "friday"))
        .hasMessage("There is no finished backup friday in that store.");
  }

  @Test
  void theClusterIsNeverGuessed() {
    List<ManifestFile> all = filesOf(monday, tuesday, backup("trial", "monday", 3));

    assertThatThrownBy(() -> StoredBackupReader.choose(all, null))
        .hasMessageContainingAll("desk/tuesday", "trial/monday");
    assertThatThrownBy(() -> StoredBackupReader.choose(all, "monday"))
        .hasMessageContainingAll("desk/monday", "trial/monday");
    assertThat(StoredBackupReader.choose(all, "desk/monday")).isEqualTo(monday);
  }

  @Test
  void theBackupOfACopiedClusterIsNotTakenForTheRealOnes() {
    BackupManifest real = backup("desk", "nightly", 2);
    var own = new ManifestFile("desk", 2, real, "", List.of(1L, 2L));
    var ofCopy = new ManifestFile("desk", 3, backup("desk", "nightly", 3), "", List.of(1L, 3L));
    List<ManifestFile> all = List.of(filesOf(monday).getFirst(), own, ofCopy);

    assertThat(StoredBackupReader.choose(all.subList(0, 2), null)).isEqualTo(real);
    assertThatThrownBy(() -> StoredBackupReader.choose(all, null))
        .hasMessageContainingAll("desk/2", "desk/3");
    assertThatThrownBy(() -> StoredBackupReader.choose(all, "nightly"))
        .hasMessageContaining("a copy");
    assertThat(StoredBackupReader.choose(all, "desk/2")).isEqualTo(real);
  }

  @Test
  void aDamagedManifestCostsOnlyItsOwnBackup() {
    assertThat(StoredBackupReader.choose(besideDamaged("desk", 1), null)).isEqualTo(tuesday);
    assertThat(StoredBackupReader.choose(besideDamaged("desk", 3), "tuesday")).isEqualTo(tuesday);
    assertThat(StoredBackupReader.choose(besideDamaged("trial", 3), "desk/tuesday"))
        .isEqualTo(tuesday);
  }

  @Test
  void noOtherBackupIsTakenForADamagedOne() {
    assertThatThrownBy(() -> StoredBackupReader.choose(besideDamaged("desk", 3), null))
        .hasMessageContainingAll("It is damaged.", "--backup desk/tuesday");
    assertThatThrownBy(() -> StoredBackupReader.choose(besideDamaged("trial", 1), "tuesday"))
        .hasMessageContainingAll("It is damaged.", "--backup desk/tuesday");
    assertThatThrownBy(() -> StoredBackupReader.choose(besideDamaged("desk", 1), "monday"))
        .hasMessageContaining("It is damaged.");
  }

  private List<ManifestFile> besideDamaged(String cluster, long startedMillis) {
    return List.of(
        filesOf(tuesday).getFirst(),
        new ManifestFile(cluster, startedMillis, null, "It is damaged."));
  }

  private static List<ManifestFile> filesOf(BackupManifest... backups) {
    return Stream.of(backups)
        .map(it -> new ManifestFile(it.cluster(), it.startedMillis(), it, ""))
        .toList();
  }

  private static BackupManifest backup(String cluster, String id, long startedMillis) {
    return new BackupManifest(cluster, id, startedMillis, 0, "settings", List.of());
  }
}
