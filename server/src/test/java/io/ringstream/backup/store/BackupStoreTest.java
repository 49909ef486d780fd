package io.ringstream.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupStoreTest {
  @ParameterizedTest
  @CsvSource({
    "s3://bucket, s3://bucket",
    "s3://bucket//a/b/, s3://bucket/a/b",
    "file:///mnt/my backups/, file:///mnt/my backups"
  })
  void aLocationHasOneSpelling(String given, String url) {
    assertThat(BackupLocation.parse(given).url()).isEqualTo(url);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://ann:hunter2@bucket/a",
        "s3://bucket/a?key=hunter2",
        "file://a/b",
        "file:///a/../b",
        "file:///",
        "/a"
      })
  void aBadLocationIsRefusedAndNotRepeated(String given) {
    assertThatThrownBy(() -> BackupLocation.parse(given))
        .hasMessageContaining("s3://bucket/prefix")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"})
  void aMissingCredentialIsNamed(String name) {
    var environment =
        new HashMap<>(
            Map.of(
                "AWS_ACCESS_KEY_ID",
                "a",
                "AWS_SECRET_ACCESS_KEY",
                "b",
                "AWS_ENDPOINT_URL",
                "none"));
    environment.remove(name);

    assertThatThrownBy(
            () -> BackupStore.Factory.of(environment).open(BackupLocation.parse("s3://bucket")))
        .hasMessageStartingWith(name + " is not set");
  }

  @Test
  void aFolderThatHangsFailsItsCallAndGetsNoMore() {
    var folders = new TimeLimitedFolders(Duration.ofMillis(10));
    var server = new CompletableFuture<Boolean>();
    try {
      assertThatThrownBy(() -> folders.call(Path.of("/gone"), server::get))
          .hasMessageContaining("does not respond");
      assertThatThrownBy(() -> folders.call(Path.of("/gone"), () -> true))
          .hasMessageContaining("does not respond");
    } finally {
      server.complete(true);
    }
  }

  @Test
  void aConditionalPutLeavesTheFirstFileAndNothingElse(@TempDir Path dir) {
    var store = new FolderStore(dir);

    store.putIfAbsent("a/b", new byte[1]);
    store.putIfAbsent("a/b", new byte[2]);

    assertThat(store.list("a/")).isEqualTo(Map.of("a/b", 1L));
  }

  @ParameterizedTest
  @CsvSource({"2770, rwxr-x---, rw-r-----", "0777, rwx------, rw-------"})
  void onlyAFolderThatIsMeantForItsGroupSharesItsFiles(
      String mode, String ofFolder, String ofFile, @TempDir Path dir) throws IOException {
    Files.setAttribute(dir, "unix:mode", Integer.parseInt(mode, 8));
    var store = new FolderStore(dir);
    store.put("a/b", new byte[1]);
    Files.setPosixFilePermissions(dir.resolve("a/b"), PosixFilePermissions.fromString("rw-------"));

    store.share(List.of("a/b"));

    assertThat(Stream.of("a", "a/b").map(dir::resolve).toList())
        .extracting(path -> PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .containsExactly(ofFolder, ofFile);
  }

  @Test
  void aFolderThatIsNotMountedIsNotCreated(@TempDir Path dir) {
    var store = new FolderStore(dir.resolve("mount"));

    assertThatThrownBy(() -> store.put("a/b", new byte[1])).hasMessageContaining("no folder");
    assertThat(dir).isEmptyDirectory();
  }
}
