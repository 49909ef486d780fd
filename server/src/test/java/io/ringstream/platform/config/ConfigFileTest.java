package io.ringstream.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
  private static final String LEAST = "cluster = c\nid = 1\nmembers = 0@a:1:2, 1@::1:3:4\n";

  @TempDir Path dir;

  @Test
  void threeSettingsAreEnough() throws IOException {
    NodeConfig config = ConfigFile.read(file("# A comment.\n\n" + LEAST));
    assertThat(config.self()).isEqualTo(new NodeAddress(1, "::1", 3, 4));
    assertThat(config.listen()).isEqualTo("::1");
    assertThat(config.data()).isEqualTo(dir.resolve("data"));
    assertThat(config.replaceAfter()).isEqualTo(Duration.ofMinutes(2));
    assertThat(config.trustDisk()).isFalse();
  }

  @Test
  void whatIsWrittenIsReadBack() throws IOException {
    Path file = file(LEAST);
    ConfigFile changed =
        ConfigFile.load(file)
            .withMembers(List.of(new NodeAddress(1, "b", 5, 6)))
            .with(ConfigKey.FOREST_MEMORY, "4m")
            .with(ConfigKey.REPLACE_AFTER, "1500ms");
    changed.write();
    assertThat(ConfigFile.read(file)).isEqualTo(changed.config());
    assertThat(changed.config().budget().forestBytes()).isEqualTo(4 << 20);
    assertThat(Files.readString(file)).contains("replace-after = 1500ms\n", "# trust-disk = false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          colour = red       | There is no setting "colour"
          memory             | Line 4 of
          id = 0             | id is set twice
          memory = lots      | memory cannot be "lots": write a size
          memory = 512m      | at least 1g
          replace-after = 2  | write a time such as
          trust-disk = maybe | write true or false
          """)
  void mistakeGetsOneSentence(String line, String sentence) throws IOException {
    Path file = file(LEAST + line);
    assertThatThrownBy(() -> ConfigFile.read(file))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining(sentence)
        .hasMessageNotContaining("\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0@a:1:2          | use the id of one of the members
          1@a:1            | write each member as
          1@a:1:70000      | use ports from 1
          1@a:1:2, 1@b:1:2 | an id of its own
          ''               | members is missing
          """)
  void membersMustMakeSense(String members, String sentence) throws IOException {
    ConfigFile settings = ConfigFile.load(file(LEAST)).with(ConfigKey.MEMBERS, members);
    assertThatThrownBy(settings::config).hasMessageContaining(sentence);
  }

  @Test
  void scrubbingWithoutAPauseIsRefused() throws IOException {
    Path file = file(LEAST + "scrub-every = 0s");
    assertThatThrownBy(() -> ConfigFile.read(file)).hasMessageContaining("1s or more");
  }

  private Path file(String text) throws IOException {
    return Files.writeString(dir.resolve("node.conf"), text);
  }
}
