package io.ringstream.cli.demo;

import io.ringstream.api.Link;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The demo's made-up intrusion. It begins with a phishing mail in sales, moves through a stolen
 * service account to a server in the depot, and ends on the lab's build server.
 */
record Intrusion(Instant now) {
  static final String COMMAND_SERVER = "domain:update-check.example";
  static final String LAPTOP = "host:10.2.0.4";
  static final String STOLEN_ACCOUNT = "account:svc-backup@depot";
  static final String BACKUP_SERVER = "host:10.5.0.5";
  static final String BUILD_SERVER = "host:10.1.0.9";
  static final String TAG = "incident-7";

  private static final int BEACON_EVERY_MINUTES = 5;
  private static final int SCANNED_HOSTS = 250;
  private static final int NIGHTS = 36;

  /** What the account did before it was stolen: one logon a night. */
  List<Link> routine() {
    var links = new ArrayList<Link>();
    for (int night = 1; night <= NIGHTS; night++) {
      links.add(
          seen(
              Duration.ofDays(night).toMinutes(), STOLEN_ACCOUNT, BACKUP_SERVER, "logon", "depot"));
    }
    return links;
  }

  /**
   * The laptop opens a lure, calls home every five minutes, and scans a network for file shares.
   */
  List<Link> foothold() {
    var links = new ArrayList<Link>();
    links.add(seen(182, LAPTOP, "domain:invoice-portal.example", "dns", "sales"));
    links.add(seen(182, LAPTOP, "domain:invoice-portal.example", "tls", "sales"));
    links.add(seen(180, LAPTOP, COMMAND_SERVER, "dns", "sales"));
    for (int ago = 180; ago > 0; ago -= BEACON_EVERY_MINUTES) {
      links.add(seen(ago, LAPTOP, COMMAND_SERVER, "tls", "sales"));
    }
    for (int host = 1; host <= SCANNED_HOSTS; host++) {
      links.add(seen(120, LAPTOP, "host:10.2.3." + host, "tcp/445", "sales"));
    }
    return links;
  }

  List<Link> lateralMovement() {
    return List.of(
        seen(62, STOLEN_ACCOUNT, LAPTOP, "logon", "sales"),
        seen(47, STOLEN_ACCOUNT, BACKUP_SERVER, "logon", "depot"),
        seen(21, BACKUP_SERVER, BUILD_SERVER, "tcp/3389", "lab"),
        seen(4, BUILD_SERVER, "domain:files-drop.example", "dns", "lab"),
        seen(4, BUILD_SERVER, "domain:files-drop.example", "tls", "lab"));
  }

  private Link seen(long minutesAgo, String src, String dst, String kind, String site) {
    return new Link(
        src, dst, now.minus(Duration.ofMinutes(minutesAgo)), site + "-tap", List.of(), kind);
  }
}
