package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ringstream.KnownBug;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.DiskTrust;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TrustedDiskTest {
  @TempDir private Path data;
  private Instant now = Instant.parse("2026-01-01T00:00:00Z");

  @Test
  void anOverwrittenFolderIsNotTheLatest() throws IOException {
    Path log = Files.createDirectories(data.resolve("control/log/group"));
    Files.createFile(log.resolve("reached-5"));
    Files.createFile(log.resolve("reached-9"));

    assertThatThrownBy(() -> start(DiskTrust.LATEST, ""))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("despite-loss");
    prepare(DiskTrust.DESPITE_LOSS);
  }

  @Test
  void onlyAnAcceptedLossDeletesTheForest() throws IOException {
    Path partition = Files.createDirectories(data.resolve("forest/1/0"));

    prepare(DiskTrust.LATEST);
    assertThat(partition).exists();
    prepare(DiskTrust.DESPITE_LOSS);
    assertThat(partition).doesNotExist();
  }

  @Test
  void aKnownCopyNeedsDespiteLoss() throws IOException {
    Files.createFile(Files.createDirectories(data.resolve("control/log/group")).resolve("copied"));

    assertThatThrownBy(() -> start(DiskTrust.LATEST, "")).hasMessageContaining("is a copy");
    assertThat(prepare(DiskTrust.DESPITE_LOSS).acceptsLoss()).isTrue();
  }

  @Test
  void aForgottenSettingVouchesForNoLaterStart() throws IOException {
    String code = codeFor(DiskTrust.DESPITE_LOSS);
    assertThat(start(DiskTrust.DESPITE_LOSS, code).acceptsLoss()).isTrue();
    Path partition = Files.createDirectories(data.resolve("forest/1/0"));

    assertThat(start(DiskTrust.DESPITE_LOSS, code).trustDisk()).isFalse();
    assertThat(partition).exists();
    assertThat(codeFor(DiskTrust.LATEST)).isNotEqualTo(code);
  }

  @Test
  void theCodeIsAKnownKindOfFile() {
    codeFor(DiskTrust.LATEST);

    assertThat(data.toFile().listFiles())
        .isNotEmpty()
        .allMatch(file -> StoredFile.of(data, file.toPath()).isPresent());
  }

  @Test
  void aCodeThatWasGivenForTrueAcceptsNoLoss() {
    String code = codeFor(DiskTrust.LATEST);

    assertThatThrownBy(() -> start(DiskTrust.DESPITE_LOSS, code))
        .hasMessageContaining("needs a code");
  }

  @Test
  void aMistypedCodeIsRefusedWithTheRightOne() {
    String code = codeFor(DiskTrust.LATEST);

    assertThatThrownBy(() -> start(DiskTrust.LATEST, "x")).hasMessageContaining("true " + code);
  }

  @Test
  void aSnapshotThatStillHasTheCodeIsNotVouchedForLater() throws IOException {
    String code = codeFor(DiskTrust.LATEST);
    now = now.plus(TrustedDisk.CODE_LASTS).plusSeconds(1);

    assertThat(start(DiskTrust.LATEST, code).trustDisk()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "A snapshot from between the refusal and the start has the code for an hour",
      withExceptions = KnownBug.class)
  void aSnapshotThatStillHasTheCodeIsNotVouchedForAtOnce() throws IOException {
    String code = codeFor(DiskTrust.LATEST);
    Path file = data.resolve(TrustedDisk.CODE_FILE);
    byte[] snapshot = Files.readAllBytes(file);
    start(DiskTrust.LATEST, code);
    Files.write(file, snapshot);

    boolean isTrusted = start(DiskTrust.LATEST, code).trustDisk();

    KnownBug.showsIn(() -> assertThat(isTrusted).isFalse());
  }

  private NodeConfig prepare(DiskTrust trust) throws IOException {
    return start(trust, codeFor(trust));
  }

  private String codeFor(DiskTrust trust) {
    Throwable refusal = catchThrowable(() -> start(trust, ""));
    assertThat(refusal).isInstanceOf(StartupException.class).hasMessageContaining("needs a code");
    return refusal.getMessage().replaceAll(".*trust-disk = \\S+ (\\w+)\".*", "$1");
  }

  private NodeConfig start(DiskTrust trust, String code) throws IOException {
    Duration day = Duration.ofDays(1);
    NodeConfig config = Configs.of("c", 0, TestMetadata.members(3), data, day, day);
    return TrustedDisk.prepare(config.with(new DiskTrust.Stated(trust, code)), now);
  }
}
