package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RotationsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({
    "eve.json, , eve.json.10.gz eve.json.9.zst eve.json.1",
    "eve.json, , eve.json.1 eve.json-20261231.gz eve.json-20270101",
    "eve.json, , eve-2026-12-31.json eve-2027-01-01.json",
    "eve.json, , eve.json.1767225600 eve.json.1767229200",
    "current, , @400000006b3e2a190c9d7e44.s @400000006b3e2a1a0c9d7e44.s",
    "app.log, app.*.log, app.10.log.gz app.2.log app.1.log",
    "app.log, app*, app.log.2 app.log.1",
    "conn.log, */conn.*, 2026-12-31/conn.23:00:00-00:00:00.log.gz 2027-01-01/conn.00:00:00-01:00:00.log.gz"
  })
  void rotationsAreListedOldestFirst(String log, String pattern, String names) throws IOException {
    create(log, "other.1", "eve.json-2", "eve.json.bak");
    create(names.split(" ", -1));
    var rotations = new Rotations(dir.resolve(log), pattern == null ? null : dir.resolve(pattern));

    assertThat(namesIn(rotations.list())).containsExactly(names.split(" ", -1));
  }

  @Test
  void aFolderThatWasStillIsListedAgainWhenItChanges() throws IOException {
    create("log");
    Files.setLastModifiedTime(dir, FileTime.fromMillis(1000));
    var rotations = new Rotations(dir.resolve("log"), dir.resolve("*/log.*"));
    assertThat(rotations.list()).isEmpty();

    create("old/log.1", "old/log.1.gz");

    assertThat(namesIn(rotations.listNames())).containsExactly("old/log.1");
  }

  private void create(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(dir.resolve(name).getParent());
      Files.createFile(dir.resolve(name));
    }
  }

  private List<String> namesIn(List<Rotations.Listed> files) {
    return files.stream().map(it -> dir.relativize(it.path()).toString()).toList();
  }
}
