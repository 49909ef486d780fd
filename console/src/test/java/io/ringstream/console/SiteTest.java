package io.ringstream.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteTest {
  private static final Path BUILT = Path.of("target/classes/io/ringstream/console/site");

  private final Site site = new Site();

  @Test
  void everyFileButTheLicencesIsServedAsItIs() throws IOException {
    List<String> files;
    try (Stream<Path> all = Files.walk(BUILT)) {
      files =
          all.filter(Files::isRegularFile)
              .map(file -> BUILT.relativize(file).toString())
              .filter(file -> !file.matches("(?i).*licen[cs]e.*"))
              .toList();
    }

    assertThat(files).contains("index.html", "cytoscape/cytoscape.esm.min.mjs");
    for (String file : files) {
      assertThat(site.find(file.equals("index.html") ? "/" : "/console/" + file))
          .as(file)
          .hasValueSatisfying(
              asset -> assertThat(BUILT.resolve(file)).hasBinaryContent(asset.body()));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/console/../site/js/main.js",
        "/console/js/../js/main.js",
        "/console/%2e%2e/site/js/main.js",
        "/console//js/main.js",
        "/console/js",
        "/console/js/missing.js",
        "/js/main.js"
      })
  void noOtherPathFindsAnything(String path) {
    assertThat(site.find(path)).isEmpty();
  }
}
