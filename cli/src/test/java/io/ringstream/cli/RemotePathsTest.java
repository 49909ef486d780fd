package io.ringstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.cli.terminal.Exit;
import io.ringstream.platform.config.LocalPath;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemotePathsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup --to GS://bucket",
        "backup --to ops@vault.example:/backups",
        "backup --to sftp://ops:hunter2@vault.example/backups",
        "restore --from gs://bucket/nightly",
        "send https://logs.example/conn.log",
        "send --follow eve.json --state s3://bucket/state",
        "watch add --file https://feeds.example/bad.txt",
        "init --set data=s3://bucket/data a.example"
      })
  void aRemoteAddressIsNotTakenForALocalPath(String line, @TempDir Path dir) {
    var errors = new StringWriter();

    int code =
        Main.commands()
            .setErr(new PrintWriter(errors))
            .execute((line + " --dir " + dir).split(" ", -1));

    assertThat(code).isEqualTo(Exit.INVALID);
    assertThat(errors.toString()).contains("only a path on this machine").doesNotContain("hunter2");
    assertThat(dir).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"conn.09:00:00-10:00:00.log.gz", "2027-01-08T09:00/logs", "./s3:/bucket", "-"})
  void aLocalPathMayHaveColons(String text) {
    assertThat(LocalPath.parse(text)).isEqualTo(Path.of(text));
  }
}
