package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.config.Configs;
import io.ringstream.config.NodeConfig;
import io.ringstream.control.ControlMessages.RecordAudit;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.net.Request.Done;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plans;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditServiceTest {
  private final ManualLoop loop = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();

  @Test
  void aFloodOf403sMakesOneEntryAtOnceAndOneAMinuteThatHidesNoRoute(@TempDir Path data) {
    Briefing briefing = Plans.briefing(data, Plans.founding(1));
    NodeConfig config = Configs.of("c", 0, Plans.members(1), data, Duration.ZERO, Duration.ZERO);
    var control = new ControlClient(config, new Endpoint(peers, loop), briefing);
    var audit = new AuditService(loop, loop, briefing.history(), control);

    for (int tries = 0; tries < 1_000; tries++) {
      audit.recordForbidden("mallory", "GET /v1/tokens");
    }
    audit.recordForbidden("mallory", "GET /v1/backup");

    assertThat(recordedWithin(0))
        .extracting(RecordAudit::subject)
        .containsExactly("GET /v1/tokens");
    assertThat(recordedWithin(AuditService.SUMMARY_MILLIS))
        .extracting(RecordAudit::detail)
        .containsExactly("GET /v1/backup: 1, GET /v1/tokens: 999");
    assertThat(recordedWithin(AuditService.SUMMARY_MILLIS)).isEmpty();
  }

  private List<RecordAudit> recordedWithin(long millis) {
    loop.runFor(millis);
    List<RecordAudit> sent = List.copyOf(peers.waiting(RecordAudit.class));
    sent.forEach(_ -> peers.reply(RecordAudit.class, _ -> true, Done.DONE));
    return sent;
  }
}
