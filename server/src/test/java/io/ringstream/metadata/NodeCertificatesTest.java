package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeCertificatesTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final NodeCertificates first =
      NodeCertificates.NONE.with(ALL, Map.of(0, "shared", 1, "shared", 2, "own", 3, "waiting"));

  @Test
  @ExpectedToFail(value = "Version 0.3.0 recorded no certificates", withExceptions = KnownBug.class)
  void aCertificateThatLeftBeforeAnyWasRecordedIsRevoked() {
    NodeCertificates first =
        NodeCertificates.NONE.with(List.of(0), Map.of(0, "2028 stays", 1, "2028 left"));

    KnownBug.showsIn(() -> assertThat(first.revoked()).contains("2028 left"));
  }

  @Test
  void aRemovedNodesCertificateIsRevokedUnlessAMemberSharesIt() {
    assertThat(first.with(List.of(0), Map.of()).revoked()).containsExactly("own");
  }

  @Test
  void aReplacedCertificateStaysRevoked() {
    NodeCertificates renewed = first.with(ALL, Map.of(2, "new"));

    assertThat(renewed.revoked()).containsExactly("own");
    assertThat(renewed.with(ALL, Map.of(2, "own"))).isEqualTo(renewed);
  }
}
