package io.ringstream.cli.demo;

import io.ringstream.api.Link;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;

/**
 * The made-up traffic of a firm with twelve sites. Each keeps to itself, so that it ends as one
 * group, until the intruder joins it to another.
 */
final class Traffic {
  static final String FINANCE_SERVER = "host:10.0.0.1";
  static final String LEGAL_SERVER = "host:10.3.0.1";

  private static final List<String> SITES =
      List.of(
          "finance", "lab", "sales", "legal", "plant", "depot", "design", "support", "press",
          "people", "travel", "board");
  private static final int HOSTS_PER_SITE = 2000;
  private static final int QUIET_HOSTS = 10;
  private static final int SERVERS_PER_SITE = 3;
  private static final int SERVICES_PER_SITE = 200;
  private static final Duration HISTORY = Duration.ofDays(37);

  private final Random random = new Random(7);

  /** A link from some moment in the last five weeks. */
  Link past(Instant now) {
    return link(now.minusSeconds(random.nextLong(HISTORY.toSeconds())), 0);
  }

  /** Live traffic leaves the intrusion's hosts alone, so that it reads the same an hour later. */
  Link at(Instant time) {
    return link(time, QUIET_HOSTS);
  }

  /** The only links between finance and legal. They are old enough for the demo's cut. */
  static List<Link> contractor(Instant now) {
    Instant then = now.minus(Duration.ofDays(35));
    return List.of(
        new Link("account:contractor", FINANCE_SERVER, then, "finance-tap", List.of(), "logon"),
        new Link("account:contractor", LEGAL_SERVER, then, "legal-tap", List.of(), "logon"));
  }

  private Link link(Instant time, int firstHost) {
    int site = random.nextInt(SITES.size());
    String name = SITES.get(site);
    int host = random.nextInt(firstHost, HOSTS_PER_SITE);
    String self = host(site, host);
    String sensor = name + "-tap";
    return switch (random.nextInt(4)) {
      case 0 ->
          new Link("account:user" + host + "@" + name, self, time, sensor, List.of(), "logon");
      case 1 ->
          new Link(
              self, host(site, 1 + popular(SERVERS_PER_SITE)), time, sensor, List.of(), "tcp/443");
      default -> {
        String service = "domain:app" + popular(SERVICES_PER_SITE) + "." + name + ".example";
        yield new Link(
            self, service, time, sensor, List.of(), random.nextBoolean() ? "dns" : "tls");
      }
    };
  }

  private int popular(int choices) {
    return (int) (choices * Math.pow(random.nextDouble(), 3));
  }

  private static String host(int site, int number) {
    return "host:10." + site + "." + number / 250 + "." + number % 250;
  }
}
