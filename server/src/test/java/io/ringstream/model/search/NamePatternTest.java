package io.ringstream.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamePatternTest {
  private static final List<String> NAMES =
      List.of(
          "10.1.2.3",
          "account:ann@corp.example.com",
          "domain:10.1.2.9",
          "domain:badexample.com",
          "domain:example.com",
          "domain:www.example.com",
          "host:010.1.2.3",
          "host:10.1.2.200",
          "host:10.1.2.3",
          "host:10.1.20.3",
          "host:255.255.255.255",
          "host:2001:db8::1",
          "host:2001:db9::1",
          "host:fe80::1%eth0",
          "host:mail.example.com",
          "host:site-3/10.1.2.7",
          "x10.1.2.3",
          "é");

  @Test
  void aBeginningNeedsNoKind() {
    assertThat(found("ann")).containsExactly("account:ann@corp.example.com");
    assertThat(found("host:10.1.20")).containsExactly("host:10.1.20.3");
    assertThat(found("10.1.2.3")).containsExactly("10.1.2.3", "host:10.1.2.3");
    assertThat(found("é")).containsExactly("é");
  }

  @Test
  void aSuffixFindsWholeLabelsBelowTheDomain() {
    assertThat(found("*.example.com"))
        .containsExactly("host:mail.example.com", "domain:www.example.com");
  }

  @Test
  void aNetworkFindsAddressesInTheirOrderAtAnySite() {
    assertThat(found("10.1.2.0/24"))
        .containsExactly("10.1.2.3", "host:10.1.2.3", "host:site-3/10.1.2.7", "host:10.1.2.200");
    assertThat(found("10.1.2.129/25")).containsExactly("host:10.1.2.200");
    assertThat(found("255.255.255.255/32")).containsExactly("host:255.255.255.255");
    assertThat(found("0.0.0.0/0")).hasSize(6);
    assertThat(found("2001:DB8::/32")).containsExactly("host:2001:db8::1");
    assertThat(found("10.1.2.0/33")).isEmpty();
  }

  @Test
  void aNetworkAfterASiteFindsOnlyThatSitesHosts() {
    assertThat(found("site-3/10.1.2.0/24")).containsExactly("host:site-3/10.1.2.7");
    assertThat(found("host:site-3/10.0.0.0/8")).containsExactly("host:site-3/10.1.2.7");
    assertThat(found("site-4/10.1.2.0/24")).isEmpty();
  }

  @Test
  void aSecondKeyGivesItsNameBack() {
    for (String name : NAMES) {
      byte[] bytes = name.getBytes(UTF_8);
      assertThat(SearchKeys.secondKeys(bytes, 0, bytes.length))
          .allSatisfy(key -> assertThat(SearchKeys.nameOf(key)).isEqualTo(bytes));
    }
  }

  private static List<String> found(String text) {
    var pattern = new NamePattern(text);
    return NAMES.stream()
        .filter(name -> pattern.match(name.getBytes(UTF_8), 0, name.getBytes(UTF_8).length) != null)
        .sorted(Comparator.comparing(pattern::keyOf, Arrays::compareUnsigned))
        .toList();
  }
}
