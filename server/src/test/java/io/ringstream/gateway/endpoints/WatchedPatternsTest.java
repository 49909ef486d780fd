package io.ringstream.gateway.endpoints;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Watch;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedPatternsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"203.0/16", "host:203.0.113.0/33", "203.0.113.0/255.255.255.0", "oslo/10.0/16"})
  void aNetworkThatCanNeverMatchIsRefused(String name) {
    assertThatThrownBy(() -> check(name, null)).hasMessageContainingAll(name, "no network");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*.bad.example",
        "*.bücher.example",
        "*._tcp.Example",
        "203.0.113.0/24",
        "host:oslo/10.0.0.0/8",
        "2001:db8::/32"
      })
  void aPatternMayBeInEitherList(String name) {
    assertThatNoException().isThrownBy(() -> check(name, null));
    assertThatNoException().isThrownBy(() -> check(name, List.of(name)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"domain:*.example", "host:oslo/10.0.0.5", "cafe/12", "http://10.0.0.1/24"})
  void aNameThatOnlyResemblesOneIsWatched(String name) {
    assertThatNoException().isThrownBy(() -> check(name, List.of(name)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*.bad.example.",
        "domain:*.bad[.]example",
        "*.bad.*",
        "*.*.example",
        "*.a.example,*.b.example",
        "*.bad.example/x",
        "*.bad.example # c2",
        "*[.]bad[.]example",
        "*."
      })
  void aSuffixThatNoDomainHasIsRefused(String name) {
    assertThatThrownBy(() -> check(name, null)).hasMessageContainingAll(name, "no domain");
  }

  @Test
  void theGroupOfALocalAccountNeedsItsMachine() {
    assertThatThrownBy(
            () -> WatchedPatterns.requireMatchable(Watch.Definition.ofGroup("account:root", 60)))
        .hasMessageContaining("account:root@web1");
    WatchedPatterns.requireMatchable(Watch.Definition.ofGroup("account:root@web1", 60));
  }

  private static void check(String name, List<String> targets) {
    WatchedPatterns.requireMatchable(Watch.Definition.of(List.of(name), targets));
  }
}
