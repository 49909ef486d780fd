package io.ringstream.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.backup.format.BackupManifest;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredBackupReaderTest {
  private final BackupManifest monday = backup("desk", "monday", 1);
  private final BackupManifest tuesday = backup("desk", "tuesday", 2);

  @Test
  void theNewestBackupIsChosenUnlessOneIsNamed() {
    List<BackupManifest> all = List.of(monday, tuesday);

    assertThat(StoredBackupReader.choose(all, null)).isEqualTo(tuesday);
    assertThat(StoredBackupReader.choose(all, "monday")).isEqualTo(monday);
    assertThatThrownBy(() -> StoredBackupReader.choose(all, "friday"))
        .hasMessage("There is no finished backup friday in that store.");
  }

  @Test
  void theClusterIsNeverGuessed() {
    List<BackupManifest> all = List.of(monday, tuesday, backup("trial", "monday", 3));

    assertThatThrownBy(() -> StoredBackupReader.choose(all, null))
        .hasMessageContainingAll("desk/tuesday", "trial/monday");
    assertThatThrownBy(() -> StoredBackupReader.choose(all, "monday"))
        .hasMessageContainingAll("desk/monday", "trial/monday");
    assertThat(StoredBackupReader.choose(all, "desk/monday")).isEqualTo(monday);
  }

  private static BackupManifest backup(String cluster, String id, long startedMillis) {
    return new BackupManifest(cluster, id, startedMillis, 0, "settings", List.of());
  }
}
