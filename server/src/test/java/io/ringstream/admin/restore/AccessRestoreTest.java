package io.ringstream.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Backup;
import io.ringstream.api.Token;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.format.Revocations;
import io.ringstream.backup.store.FolderStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessRestoreTest {
  private static final Token THIEF =
      new Token("thief", Token.Role.ADMIN, "stolen", null, "ann", Instant.EPOCH);
  private static final Token SENSOR =
      new Token("sensor", Token.Role.SENSOR, "new", "retired", "ann", Instant.EPOCH);

  private final List<String> notes = new ArrayList<>();
  private BackupRepository files;

  @BeforeEach
  void open(@TempDir Path store) {
    files = new BackupRepository(new FolderStore(store));
    files.store().put(BackupRepository.settingsFolder("c") + "1-0.settings", new byte[0]);
  }

  @Test
  void noSecretComesBackThatTheStoreHasEverHeardToBeRevoked() {
    var eve = new Backup.ShutOut("user:eve", List.of("7"));
    files.update("c", new Revocations(List.of("stolen"), List.of()));
    files.update("c", new Revocations(List.of("retired"), List.of(eve)));

    assertThat(access().tokensToAdd()).containsExactly(SENSOR.withoutPrevious());
    assertThat(access().safeguards(null)).isEqualTo(new Backup.Safeguards(List.of(), List.of(eve)));
    assertThat(access().report(access().tokensToAdd(), notes::add)).isTrue();
    assertThat(notes)
        .satisfiesExactly(
            it -> assertThat(it).endsWith("do not come back: thief."),
            it -> assertThat(it).startsWith("These tokens work again").endsWith(": sensor."));
  }

  @Test
  void noTokenComesBackWhileTheRevocationsAreDamaged() {
    files.store().put(BackupRepository.revocationsKey("c"), new byte[40]);

    assertThat(access().tokensToAdd()).isEmpty();
    assertThat(access().report(List.of(), notes::add)).isFalse();
  }

  private AccessRestore access() {
    return new AccessRestore(List.of(THIEF, SENSOR), files.revocations("c").orElse(null), true);
  }
}
