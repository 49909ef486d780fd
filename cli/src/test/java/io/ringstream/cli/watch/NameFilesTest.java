package io.ringstream.cli.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class NameFilesTest {
  @TempDir Path dir;

  static List<Arguments> otherFormats() {
    return List.of(
        arguments("JSON", "\ufeff{\n  \"type\": \"bundle\",\n  \"objects\": []\n}\n"),
        arguments("JSON", "{\"Event\":{\"Attribute\":[{\"value\":\"bad.example\"}]}}"),
        arguments("JSON", "[\"domain:bad.example\"]"),
        arguments("XML", "<?xml version=\"1.0\"?>\n<ioc>\nbad.example\n</ioc>\n"),
        arguments("XML", "\n<!DOCTYPE html>\n<title>Sign in</title>\n"),
        arguments("CSV", "# A feed\r\nindicator,type\r\nbad.example,domain\r\n"),
        arguments("CSV", "Indicators\ndomain:bad.example;high\n"),
        arguments("CSV", "account:ann,high\naccount:bo,low\n"),
        arguments("CSV", "\"domain:bad.example\"\n"),
        arguments("CSV", "#fields\tindicator\tindicator_type\nbad.example\tIntel::DOMAIN\n"),
        arguments("CSV", "192.0.2.7|443\n"),
        arguments("YAML", "title: Beacons\nlevel: high\n"),
        arguments("other text", "0.0.0.0 bad.example\n"));
  }

  @ParameterizedTest
  @MethodSource("otherFormats")
  void anotherFormatIsRefusedForNamesAndForTargets(String format, String text) throws IOException {
    String file = write(text);
    for (String option : List.of("--file", "--to-file")) {
      assertThatThrownBy(() -> names("--name", "host:a", option, file))
          .isInstanceOf(Failure.class)
          .hasMessageContainingAll(format, "one name a line");
    }
  }

  @Test
  void aListMayHaveNamesWithCommasAndSpaces() throws IOException {
    List<String> list =
        List.of(
            "domain:bad.example", "account:doe, jo", "url:http://bad.example/a;b", "2001:db8::1");

    assertThat(names("--file", write("# Ours, by hand\n" + String.join("\n", list))))
        .isEqualTo(list);
  }

  @Test
  void anyLineIsANameIfTheUserSaysSo() throws IOException {
    assertThat(names("--verbatim", "--file", write("{7f}\ncn=ann,dc=corp\n")))
        .containsExactly("{7f}", "cn=ann,dc=corp");
  }

  private String write(String text) throws IOException {
    return Files.writeString(dir.resolve("feed"), text).toString();
  }

  private static List<String> names(String... words) throws IOException {
    return CommandLine.populateCommand(new WatchOptions(), words).definition().a();
  }
}
