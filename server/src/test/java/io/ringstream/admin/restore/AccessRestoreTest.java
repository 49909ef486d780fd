package io.ringstream.admin.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.ringstream.KnownBug;
import io.ringstream.admin.backup.SettingsBackup;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Json;
import io.ringstream.api.Token;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.format.BackupSettings;
import io.ringstream.backup.format.Revocations;
import io.ringstream.backup.store.FolderStore;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.service.ClusterApi;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class AccessRestoreTest {
  private static final Token THIEF =
      new Token("thief", Token.Role.ADMIN, "stolen", null, "ann", Instant.EPOCH);
  private static final Token SENSOR =
      new Token("sensor", Token.Role.SENSOR, "new", "retired", "ann", Instant.EPOCH);

  private static final Backup POINT =
      new Backup(0, 0, List.of(), List.of(), Map.of(), List.of(), Map.of(), Map.of(), "", null);
  private static final Backup.ShutOut MAL = new Backup.ShutOut("user:mal", List.of("8"));

  private final List<String> notes = new ArrayList<>();
  private BackupRepository files;

  @BeforeEach
  void open(@TempDir Path store) {
    files = new BackupRepository(new FolderStore(store));
    files.store().put(BackupRepository.settingsFolder("c") + "1-0.settings", new byte[0]);
  }

  @Test
  void aSecretThatALaterBackupLacksDoesNotComeBack() {
    BackupManifest monday = backUp(1, List.of(THIEF, SENSOR));
    backUp(2, List.of(SENSOR.withoutPrevious()));
    files.store().delete(List.of(backUp(3, List.of()).settings()));

    Revocations since =
        new StoredBackupReader(files, monday).revocations(List.of(THIEF, SENSOR)).orElseThrow();

    assertThat(since.stillInForce(List.of(THIEF, SENSOR)))
        .containsExactly(SENSOR.withoutPrevious());
  }

  @Test
  @ExpectedToFail(value = "A store knows only what has reached it", withExceptions = KnownBug.class)
  void aRevocationThatMissedTheStoreStillCounts(@TempDir Path mountPoint) {
    var unmounted = new BackupRepository(new FolderStore(mountPoint));
    assertThatThrownBy(
            () -> unmounted.update("c", new Revocations(List.of("stolen"), List.of()), Set.of()))
        .hasMessageContaining("Mount it");

    KnownBug.showsIn(() -> assertThat(access().tokensToAdd()).doesNotContain(THIEF));
  }

  @Test
  @ExpectedToFail(value = "Backups are not signed", withExceptions = KnownBug.class)
  void aTokenThatWasWrittenIntoABackupLaterDoesNotComeBack() {
    BackupManifest monday = backUp(1, List.of(SENSOR));
    backUp(1, List.of(SENSOR, THIEF));

    var reader = new StoredBackupReader(files, monday);
    List<Token> tokens = reader.settings().head().tokens();
    var access = new AccessRestore(tokens, reader.revocations(tokens).orElse(null), true);

    KnownBug.showsIn(() -> assertThat(access.tokensToAdd()).doesNotContain(THIEF));
  }

  @Test
  void aStoreShowsNoSecretOfTheSettings() {
    var watch =
        new Watch.Definition(
            List.of("a"), null, "https://hooks.example/T0/path", "Splunk header", "whsec_key");
    var stored = new StringBuilder();

    SettingsBackup.write(
        fake(ClusterApi.class, watch), POINT, part -> stored.append(new String(part, ISO_8859_1)));

    assertThat(stored).contains("https://hooks.example").doesNotContain("T0", "Splunk", "whsec_");
  }

  @Test
  void aSecretThatOnlyAFailedBackupLacksDoesNotComeBack() {
    BackupManifest monday = backUp(1, List.of(THIEF, SENSOR));
    backUp(2, List.of(SENSOR));
    files.store().delete(List.of(BackupRepository.manifestKey("c", 2)));

    assertThat(stillInForce(monday, List.of(THIEF, SENSOR))).containsExactly(SENSOR);
  }

  @Test
  void aTokenWhoseLifeWasCutShortDoesNotComeBackThoughACopyStillHasIt() {
    BackupManifest monday = backUp(1, List.of(THIEF, SENSOR));
    backUp(2, List.of(THIEF.withExpiry(Instant.EPOCH), SENSOR));
    backUp(3, List.of(THIEF, SENSOR));

    assertThat(stillInForce(monday, List.of(THIEF, SENSOR))).containsExactly(SENSOR);
  }

  @Test
  void noSecretComesBackThatTheStoreHasEverHeardToBeRevoked() {
    var eve = new Backup.ShutOut("user:eve", List.of("7"));
    files.update("c", new Revocations(List.of("stolen"), List.of()), Set.of());
    files.update("c", new Revocations(List.of("retired"), List.of(eve)), Set.of());

    assertThat(access().tokensToAdd()).containsExactly(SENSOR.withoutPrevious());
    assertThat(access().safeguards(null))
        .isEqualTo(new Backup.Safeguards(List.of(), List.of(eve), null));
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
    assertThat(access().safeguards(null))
        .isEqualTo(new Backup.Safeguards(List.of(), List.of(MAL), null));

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
        .isEqualTo(new Backup.Safeguards(List.of(), List.of(MAL), null));
    assertThat(access().stillToShutOut(() -> new RestoreHistory(List.of(letIn), 0))).isNull();
  }

  private List<Token> stillInForce(BackupManifest backup, List<Token> tokens) {
    return new StoredBackupReader(files, backup)
        .revocations(tokens)
        .orElseThrow()
        .stillInForce(tokens);
  }

  /** A cluster, or one of its services, that has nothing but that watch. */
  private static <T> T fake(Class<T> type, Watch.Definition watch) {
    return Reflection.newProxy(
        type,
        (_, method, _) -> {
          if (method.getReturnType().isInterface()) {
            return fake(method.getReturnType(), watch);
          }
          return completedFuture(
              switch (type.getSimpleName() + "." + method.getName()) {
                case "Watches.list" ->
                    List.of(Json.MAPPER.convertValue(Map.of("id", "feed"), Watch.class));
                case "Watches.definition" -> watch;
                case "Views.list" ->
                    Json.MAPPER.convertValue(Map.of("views", List.of()), View.Listing.class);
                case "Jobs.policies" -> Map.of();
                default -> List.of();
              });
        });
  }

  private BackupManifest backUp(long start, List<Token> tokens) {
    var head = new SettingsBackup.Head(POINT, tokens, Map.of(), Map.of(), List.of(), List.of(), 0);
    String prefix = BackupRepository.settingsFolder("c") + start;
    files.write(prefix + "-0.part", new BackupSettings.Part(CborCodec.encode(head)));
    files.write(prefix + "-0.settings", new BackupSettings(POINT, List.of(prefix + "-0.part")));
    var manifest =
        new BackupManifest("c", "b" + start, start, 0, prefix + "-0.settings", List.of());
    files.publish(manifest, List.of());
    return manifest;
  }

  private AccessRestore access() {
    return new AccessRestore(
        List.of(THIEF, SENSOR), files.revocationsWithOthers("c").orElse(null), true);
  }
}
