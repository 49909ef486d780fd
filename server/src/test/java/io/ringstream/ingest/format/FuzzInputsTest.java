package io.ringstream.ingest.format;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives every seed and finding to every format. Jazzer could replay them itself, but its agent
 * would stay in this JVM and rewrite the classes of all later tests.
 */
class FuzzInputsTest {
  static List<Path> inputs() throws IOException, URISyntaxException {
    Path folder = Path.of(BodyFormatFuzzer.class.getResource("FormatFuzzerInputs").toURI());
    try (var files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("inputs")
  void noInputBreaksAnyFormat(Path input) throws IOException {
    byte[] body = Files.readAllBytes(input);
    var fuzzer = new BodyFormatFuzzer();
    fuzzer.contract(body);
    fuzzer.zeek(body);
    fuzzer.suricata(body);
    fuzzer.ocsf(body);
    fuzzer.ecs(body);
    fuzzer.csv(body);
    fuzzer.edges(body);
    fuzzer.bulk(body);
    fuzzer.collector(body);
    fuzzer.windows(body);
    fuzzer.okta(body);
    fuzzer.entra(body);
    fuzzer.cloudtrail(body);
    fuzzer.vpcflow(body);
    fuzzer.cef(body);
    fuzzer.mapping(body);
    fuzzer.assets(body);
  }
}
