package io.ringstream.harness.flood;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The traffic of one generator. A batch belongs to one site, unless it is mixed. It has 100 links
 * from the site's gateway to its 100 hosts, then links from those hosts to names that were never
 * seen before, and the rest between random hosts. So each batch is connected by itself, and a
 * site's size follows from counting its batches.
 */
record Sites(int generator) {
  static final int SITES = 1_000;
  static final int HOSTS = 100;
  static final int BATCH_LINKS = 1_000;
  static final int SITES_OF_A_REGION = 4;
  static final int SITES_OF_A_PAIR = 2;
  static final int WEEKS_TO_CUT = 3;
  static final Duration HISTORY = Duration.ofDays(37);

  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final Duration WEEK = Duration.ofDays(7);

  static String dropOldest(int weeks) {
    return "time < timestamp(\"" + START.plus(WEEK.multipliedBy(weeks)) + "\")";
  }

  static String fromSensors(IntStream sites) {
    return sites.mapToObj(site -> "sensor == \"tap-" + site + "\"").collect(joining(" || "));
  }

  /** The kind of the ordinary traffic at that time since the history's start. */
  static BatchKind ordinaryAt(Duration age) {
    long week = age.dividedBy(WEEK);
    return week < WEEKS_TO_CUT ? BatchKind.WEEKS.get((int) week) : BatchKind.ORDINARY;
  }

  /** Site n gets about 1 / (n + 1) of the batches that are not mixed. */
  int siteOf(int batch) {
    double draw = dice(batch).nextDouble();
    return Math.min(SITES, (int) Math.exp(draw * Math.log(SITES + 1.0))) - 1;
  }

  int siteOf(int batch, BatchKind kind, int newName) {
    return kind == BatchKind.MIXED ? newName : siteOf(batch);
  }

  String gateway(int site) {
    return "host:site" + (generator * SITES + site) + "/gateway";
  }

  String newName(int batch, int index) {
    long serial = ((long) generator << 48) + (long) batch * BATCH_LINKS + index;
    return "domain:" + Long.toUnsignedString(serial * 0x9e3779b97f4a7c15L, 32) + ".example.net";
  }

  /** All links' times lie in the whole second that is {@code age} after the history's start. */
  String lines(int batch, BatchKind kind, Duration age) {
    int site = siteOf(batch);
    String hosts = "host:site" + (generator * SITES + site) + "/10.0.0.";
    long millis = START.plusSeconds(age.toSeconds()).toEpochMilli();
    SplittableRandom dice = dice(batch).split();
    var lines = new StringBuilder(140 * BATCH_LINKS);
    for (int link = 0; link < BATCH_LINKS; link++) {
      lines.append("{\"src\":\"");
      if (kind == BatchKind.MIXED) {
        lines.append(gateway(link)).append("\",\"dst\":\"").append(newName(batch, link));
      } else {
        lines.append(hosts).append(link < HOSTS ? link : dice.nextInt(HOSTS));
        lines.append("\",\"dst\":\"");
        if (link < HOSTS) {
          lines.append(gateway(site));
        } else if (link < HOSTS + kind.newNames()) {
          lines.append(newName(batch, link - HOSTS));
        } else if (link == BATCH_LINKS - 1 && kind.joinsSites()) {
          lines.append(sharedName(site, kind));
        } else {
          lines.append(hosts).append(dice.nextInt(HOSTS));
        }
      }
      lines.append("\",\"time\":").append(millis + link);
      lines.append(",\"sensor\":\"tap-").append(site).append("\"}\n");
    }
    return lines.toString();
  }

  private String sharedName(int site, BatchKind kind) {
    int number = generator * SITES + site;
    return kind == BatchKind.FIRST_WEEK
        ? "domain:region" + number / SITES_OF_A_REGION + ".example.net"
        : "domain:pair" + number / SITES_OF_A_PAIR + ".example.net";
  }

  private SplittableRandom dice(int batch) {
    return new SplittableRandom(((long) generator << 32) + batch).split();
  }
}
