package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Prints the canvas's frame times and delays with 2,000 entities. It checks no limit, and runs only
 * when it is named, as in {@code -Dit.test=ConsoleBenchmark}.
 */
class ConsoleBenchmark extends ConsoleFixture {
  private static final int LEAVES = 2_000;
  private static final int HOSTS = 10;
  private static final Path SCRIPT = Path.of("src/test/resources/console-benchmark.js");

  @Test
  void oneHubAndTenHostsThatShareTheirDomains() throws IOException {
    client.save(lines(LEAVES, i -> line("domain:hub.example", "host:pc-" + i)));
    client.save(lines(LEAVES, ConsoleBenchmark::twoVisitors));
    String script = "const run = " + Files.readString(SCRIPT) + "return run();";

    lookAt("domain:hub.example");
    System.out.println("One hub: " + browser.run(script));
    open("#/look?a=host:0&open=" + hosts(0) + "&unfolded=" + hosts(1));
    System.out.println("Ten hosts: " + browser.run(script));
  }

  private static String twoVisitors(int site) {
    int first = site % HOSTS;
    int second = (first + 1 + site / HOSTS % (HOSTS - 1)) % HOSTS;
    String domain = "domain:site-%d.example".formatted(site);
    return line("host:" + first, domain) + line("host:" + second, domain);
  }

  private static String hosts(int first) {
    return URLEncoder.encode(
        IntStream.range(first, HOSTS)
            .mapToObj("\"host:%d\""::formatted)
            .collect(joining(",", "[", "]")),
        UTF_8);
  }
}
