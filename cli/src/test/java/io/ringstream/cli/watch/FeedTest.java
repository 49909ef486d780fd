package io.ringstream.cli.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.IDN;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FeedTest {
  private final Feed feed = new Feed(Instant.parse("2027-01-01T00:00:00Z"));

  @Test
  void aStixBundleGivesItsLiveIndicatorsWithTheirExpiry() {
    feed.read(
        """
      {"type":"bundle","objects":[
       {"type":"malware","id":"m"},
       {"type":"indicator","id":"1","pattern":"[domain-name:value = 'Bad.Example.'] OR [ipv4-addr:value = '192.0.2.7/32' OR url:value = 'http://x/']","valid_until":"2027-02-01T00:00:00Z"},
       {"type":"indicator","id":"2","pattern":"[ipv4-addr:value ISSUBSET '198.51.100.0/24']"},
       {"type":"indicator","id":"3","pattern":"[file:hashes.'SHA-256' = 'ab']"},
       {"type":"indicator","id":"4","pattern":"[domain-name:value = 'old.example']","valid_until":"2026-02-01T00:00:00Z"},
       {"type":"indicator","id":"5","modified":"2026-03-01T00:00:00Z","revoked":true},
       {"type":"indicator","id":"5","modified":"2026-02-01T00:00:00Z","pattern":"[domain-name:value = 'fine.example']"},
       {"type":"indicator","id":"6","pattern":"[network-traffic:dst_ref.value = '8.8.8.8' AND network-traffic:dst_port = 22]"},
       {"type":"indicator","id":"7","pattern":"[domain-name:value != 'good.example']"},
       {"type":"indicator","id":"8","pattern":"[network-traffic:dst_ref.type = 'ipv6-addr' AND network-traffic:dst_ref.value = '2001:DB8:0::1']"},
       {"type":"indicator","id":"9","pattern_type":"yara","pattern":"rule x {}"}]}
      """,
        Feed.Format.STIX);

    assertThat(feed.expiries())
        .containsOnlyKeys(
            "domain:bad.example", "host:192.0.2.7", "198.51.100.0/24", "host:2001:db8::1")
        .containsEntry("host:192.0.2.7", Instant.parse("2027-02-01T00:00:00Z"));
    assertThat(feed.skipped())
        .isEqualTo(
            Map.of(
                "url",
                1,
                "file",
                1,
                "expired",
                1,
                "revoked",
                1,
                "yara",
                1,
                "pattern with further conditions",
                2));
  }

  @Test
  void aMispEventGivesTheAttributesThatAreMeantForDetection() {
    feed.read(
        """
      {"response":[{"Event":{"Attribute":[
        {"type":"ip-dst|port","value":"192.0.2.7|443","to_ids":true},
        {"type":"domain","value":"context.example","to_ids":false},
        {"type":"domain","value":"faded.example","to_ids":true,"decay_score":[{"decayed":true}]},
        {"type":"sha256","value":"ab","to_ids":true}],
       "Object":[{"Attribute":[{"type":"domain|ip","value":"bad.example|192.0.2.8","to_ids":"1"}]}]}}]}
      """,
        Feed.Format.MISP);

    assertThat(feed.expiries())
        .containsOnlyKeys("host:192.0.2.7", "domain:bad.example", "host:192.0.2.8");
    assertThat(feed.skipped()).isEqualTo(Map.of("sha256", 1, "not for detection", 1, "expired", 1));
  }

  @Test
  void aPlainListMayBeDefangedAndCommented() {
    feed.read(
        "\uFEFF; today\r\nbad[.]example\r\n198.51.100.0/24 ; SBL1\n*.Worse.example\nbücher.example\nhxxp://a.example/x\n10.0.0.0/33\n10.0.0.256\n"
            + "a".repeat(32),
        Feed.Format.PLAIN);

    assertThat(feed.expiries())
        .containsOnlyKeys(
            "domain:bad.example",
            "198.51.100.0/24",
            "*.worse.example",
            "domain:xn--bcher-kva.example",
            "domain:bücher.example");
    assertThat(feed.skipped())
        .isEqualTo(Map.of("hash", 1, "url", 1, "neither an address nor a domain", 2));
  }

  @Test
  void aPlainListsPortsAreLeftOff() {
    feed.read(
        "192.0.2.7:443\n[2001:db8::1]:80\n2001:db8::80\nbad[.]example:8080", Feed.Format.PLAIN);

    assertThat(feed.expiries())
        .containsOnlyKeys(
            "host:192.0.2.7", "host:2001:db8::1", "host:2001:db8::80", "domain:bad.example");
  }

  @Test
  void aDeletedObjectAndAQuotedAttributeAreNotWatched() {
    feed.read(
        """
      {"Event":{"Object":[
        {"deleted":true,"Attribute":[{"type":"domain","value":"gone.example","to_ids":true}]},
        {"ObjectReference":[{"Attribute":{"type":"domain","value":"quoted.example"}}],
         "Attribute":[{"type":"domain","value":"bad.example","to_ids":true}]}]}}
      """,
        Feed.Format.MISP);

    assertThat(feed.expiries()).containsOnlyKeys("domain:bad.example");
    assertThat(feed.skipped()).isEqualTo(Map.of("deleted", 1));
  }

  @Test
  void aDomainIsNeverWatchedAsAnotherOne() {
    feed.read("straße.example\n*.xn--fa-hia.example\nab--c.bü.example", Feed.Format.PLAIN);

    assertThat(feed.expiries())
        .containsOnlyKeys(
            "domain:straße.example",
            "domain:xn--strae-oqa.example",
            "*.faß.example",
            "*.xn--fa-hia.example",
            "domain:ab--c.bü.example",
            "domain:ab--c.xn--b-eha.example");
  }

  @Test
  void aLabelMayBeginWithAnUnderscore() {
    feed.read("_X.bad.example.", Feed.Format.PLAIN);

    assertThat(feed.expiries()).containsOnlyKeys("domain:_x.bad.example");
  }

  /** UTS 46 maps Σ to σ everywhere, while the lower case of a word ends in ς. */
  @Test
  void aDomainInCapitalsIsTheOneThatABrowserWouldVisit() {
    feed.read("WWW.example.ΟΔΟΣ\n2001:DB8::/32", Feed.Format.PLAIN);

    assertThat(feed.expiries())
        .containsOnlyKeys(
            "domain:www.example.οδοσ", "domain:www.example.xn--pxavbq", "2001:db8::/32");
  }

  @Test
  void anInternationalDomainIsAlsoWatchedAsALogMayWriteIt() {
    feed.read("bücher.example", Feed.Format.PLAIN);

    assertThat(feed.expiries()).containsKey("domain:bücher.example");
  }

  @Test
  void aFileOfAnotherFormatIsRefused() {
    assertThatThrownBy(() -> feed.read("{\"Event\":{}}", Feed.Format.STIX))
        .hasMessageContaining("no STIX bundle");
    assertThatThrownBy(() -> feed.read("{} {}", Feed.Format.MISP))
        .hasMessageContaining("not one JSON value");
  }

  @Test
  void aUnicodeFormThatIsTooLongForANameIsLeftOut() {
    String domain = (IDN.toASCII("中".repeat(45)) + ".").repeat(4) + "example";
    feed.read(domain, Feed.Format.PLAIN);

    assertThat(feed.expiries()).containsOnlyKeys("domain:" + domain);
  }
}
