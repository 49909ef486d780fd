package io.ringstream.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Token;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.format.Revocations;
import io.ringstream.backup.store.FolderStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessRestoreTest {
  private static final Token THIEF =
      new Token("thief", Token.Role.ADMIN, "stolen", null, "ann", Instant.EPOCH);
  private static final Token SENSOR =
      new Token("sensor", Token.Role.SENSOR, "new", "retired", "ann", Instant.EPOCH);

  private static final Backup.ShutOut MAL = new Backup.ShutOut("user:mal", List.of("8"));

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
    files.update("c", new Revocations(List.of("stolen"), List.of()), Set.of());
    files.update("c", new Revocations(List.of("retired"), List.of(eve)), Set.of());

    assertThat(access().tokensToAdd()).containsExactly(SENSOR.withoutPrevious());
    assertThat(access().safeguards(null)).isEqualTo(new Backup.Safeguards(List.of(), List.of(eve)));
    assertThat(access().report(access().tokensToAdd(), notes::add)).isTrue();
    assertThat(notes)
        .satisfiesExactly(
            it -> assertThat(it).endsWith("shut out: user:eve."),
            it -> assertThat(it).endsWith("do not come back: thief."),
            it -> assertThat(it).startsWith("These tokens work again").endsWith(": sensor."));
  }

  @Test
  void noTokenComesBackWhileTheRevocationsAreDamaged() {
    files.store().put(BackupRepository.revocationsKey("c"), new byte[40]);

    assertThat(access().tokensToAdd()).isEmpty();
    assertThat(access().report(List.of(), notes::add)).isFalse();
  }

  @Test
  void onlyAClusterThatKnewAPersonAsShutOutLetsThemIn() {
    files.update("c", new Revocations(List.of(), List.of(MAL)), Set.of(MAL.name()));

    files.update("c", Revocations.NONE, Set.of());
    assertThat(access().safeguards(null)).isEqualTo(new Backup.Safeguards(List.of(), List.of(MAL)));

    files.update("c", Revocations.NONE, Set.of(MAL.name()));
    assertThat(access().safeguards(null)).isNull();
  }

  @Test
  void whatARestoredClusterHasRevokedStaysSoInTheBackupsOfTheFirst() {
    files.store().put(BackupRepository.manifestKey("d", 2), new byte[0]);
    files.write(
        BackupRepository.revocationsKey("d"), new Revocations(List.of("stolen"), List.of(MAL)));

    assertThat(access().tokensToAdd()).containsExactly(SENSOR);
    assertThat(access().safeguards(null).shutOut()).containsExactly(MAL);
  }

  @Test
  void theLastStepShutsOutThoseWhomNobodyHasLetInSince() {
    files.update("c", new Revocations(List.of(), List.of(MAL)), Set.of());
    var letIn = new AuditEntry(1, Instant.EPOCH, "ann", "person.let-in", MAL.name(), "");

    assertThat(access().stillToShutOut(() -> new RestoreHistory(List.of(), 0)))
        .isEqualTo(new Backup.Safeguards(List.of(), List.of(MAL)));
    assertThat(access().stillToShutOut(() -> new RestoreHistory(List.of(letIn), 0))).isNull();
  }

  private AccessRestore access() {
    return new AccessRestore(
        List.of(THIEF, SENSOR), files.revocationsWithOthers("c").orElse(null), true);
  }
}
