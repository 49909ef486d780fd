package io.ringstream.cli.demo;

import io.ringstream.api.Link;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;

/**
 * The made-up traffic of a firm with twelve sites. Each keeps to itself, so that it ends as one
 * group, unless one of the rare old links joins it to another.
 */
final class Traffic {
  static final String FINANCE_LAPTOP = "host:10.0.0.7";
  static final String LAB_SERVER = "host:10.1.0.9";
  static final String BEACONING_HOST = "host:10.2.0.4";
  static final String BAD_DOMAIN = "domain:update-check.example";
  static final String INCIDENT = "incident-7";

  private static final List<String> SITES =
      List.of(
          "finance", "lab", "sales", "legal", "plant", "depot", "design", "support", "press",
          "people", "travel", "board");
  private static final int HOSTS_PER_SITE = 2000;
  private static final int SERVICES_PER_SITE = 200;
  private static final Duration HISTORY = Duration.ofDays(37);

  private final Random random = new Random(7);

  /** A link from some moment in the last five weeks. */
  Link past(Instant now) {
    return at(now.minusSeconds(random.nextLong(HISTORY.toSeconds())));
  }

  Link at(Instant time) {
    int site = random.nextInt(SITES.size());
    String name = SITES.get(site);
    int host = random.nextInt(HOSTS_PER_SITE);
    String other =
        switch (random.nextInt(4)) {
          case 0 -> "account:user" + host + "@" + name;
          case 1 -> host(site, random.nextInt(HOSTS_PER_SITE));
          default -> "domain:app" + popular(SERVICES_PER_SITE) + "." + name + ".example";
        };
    return new Link(host(site, host), other, time, name + "-tap", List.of());
  }

  /** A contractor who once worked at two sites, and an old contact that is kept as evidence. */
  static List<Link> story(Instant now) {
    Instant longAgo = now.minus(Duration.ofDays(35));
    String contractor = "account:contractor";
    return List.of(
        new Link(contractor, FINANCE_LAPTOP, longAgo, "finance-tap", List.of()),
        new Link(contractor, LAB_SERVER, longAgo.plusSeconds(4000), "lab-tap", List.of()),
        new Link(BEACONING_HOST, BAD_DOMAIN, longAgo, "sales-tap", List.of(INCIDENT)));
  }

  private int popular(int choices) {
    return (int) (choices * Math.pow(random.nextDouble(), 3));
  }

  private static String host(int site, int number) {
    return "host:10." + site + "." + number / 250 + "." + number % 250;
  }
}
