package io.ringstream.cli.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WatchOptionsTest {
  @Test
  void anAddressOrAUrlHasNoPrefix() {
    assertThat(List.of("10.0.0.7", "fe80::1", "dead:beef::1", "http://bad.example/"))
        .noneMatch(WatchOptions::hasKind);
    assertThat(List.of("host:fe80::1", "domain:bad.example", "c:a"))
        .allMatch(WatchOptions::hasKind);
  }
}
