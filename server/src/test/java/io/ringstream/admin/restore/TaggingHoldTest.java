package io.ringstream.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Backup;
import io.ringstream.gateway.request.AdmittedRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TaggingHoldTest {
  @Test
  void theHoldOfAPolicysBackupCanBeLifted() {
    assertThat(acceptedId("nightly~1772330400")).isEqualTo("taggings-of-nightly-1772330400");
    assertThat(acceptedId("n".repeat(128) + "~1772330400")).endsWith("n-1772330400");
  }

  @Test
  void theHoldOfAnEarlierBackupWithTheSameIdDoesNotStandInForIt() {
    var point =
        new Backup(
            0,
            0,
            List.of(),
            List.of(),
            Map.of("taggings-of-b", "src == 'old'"),
            List.of(new Backup.Tagging("t", "case", "src == 'new'", 0)),
            Map.of(),
            Map.of(),
            "",
            null);

    assertThat(TaggingHold.of("b", point).id()).isEqualTo("taggings-of-b-2");
  }

  private static String acceptedId(String backup) {
    var point =
        new Backup(0, 0, List.of(), List.of(), Map.of(), List.of(), Map.of(), Map.of(), "", null);
    return AdmittedRequest.requireId("id", TaggingHold.of(backup, point).id());
  }
}
