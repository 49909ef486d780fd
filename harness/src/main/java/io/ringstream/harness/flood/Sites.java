package io.ringstream.harness.flood;

import java.util.SplittableRandom;

/**
 * The traffic of one generator. Each batch belongs to one site, and each site is one group. A batch
 * has 100 links from the site's gateway to its 100 hosts, and 900 from those hosts to names that
 * were never seen before. Batches of even and of odd number name different sensors, so that a cut
 * can drop half.
 */
record Sites(int generator) {
  static final int SITES = 250;
  static final int HOSTS = 100;
  static final int BATCH_LINKS = 1_000;
  static final int NEW_NAMES = BATCH_LINKS - HOSTS;
  static final String DROP_ODD_BATCHES = "sensor == \"odd\"";

  /** Site n gets about 1 / (n + 1) of the batches. */
  int siteOf(int batch) {
    double draw = new SplittableRandom(31L * batch + generator).split().nextDouble();
    return Math.min(SITES, (int) Math.exp(draw * Math.log(SITES + 1.0))) - 1;
  }

  String gateway(int site) {
    return "host:site" + (generator * SITES + site) + "/gateway";
  }

  String newName(int batch, int index) {
    long serial = ((long) generator << 48) + (long) batch * NEW_NAMES + index;
    return "domain:" + Long.toUnsignedString(serial * 0x9e3779b97f4a7c15L, 32) + ".example.net";
  }

  String lines(int batch) {
    int site = siteOf(batch);
    String hosts = "host:site" + (generator * SITES + site) + "/10.0.0.";
    var lines = new StringBuilder(110 * BATCH_LINKS);
    for (int link = 0; link < BATCH_LINKS; link++) {
      lines.append("{\"src\":\"").append(hosts).append(link % HOSTS).append("\",\"dst\":\"");
      lines.append(link < HOSTS ? gateway(site) : newName(batch, link - HOSTS));
      lines.append(batch % 2 == 0 ? "\",\"sensor\":\"even\"}\n" : "\",\"sensor\":\"odd\"}\n");
    }
    return lines.toString();
  }
}
