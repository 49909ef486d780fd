package io.ringstream.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.CheckSecret;
import io.ringstream.controller.protocol.ControllerMessages.CheckedSecret;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenServiceTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();

  @ParameterizedTest
  @CsvSource({"true, UNAUTHENTICATED", "false, UNAVAILABLE"})
  void aTokenIsCalledExpiredOnlyByAnAgreedTime(boolean isAgreed, Code code, @TempDir Path data) {
    MetadataCache cache = TestMetadata.metadataCache(data, TestMetadata.founding(1));
    NodeConfig config =
        Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    var clock = new ClusterClock(InstantSource.fixed(NOW), () -> 0);
    clock.adopt(new ClusterTime(NOW.toEpochMilli(), isAgreed));
    var controller = new ControllerClient(config, new LoopRpc(peers, loop), cache);
    Token token =
        new Token("tap", Token.Role.SENSOR, "0".repeat(64), null, "admin", Instant.EPOCH)
            .withExpiry(NOW.minusSeconds(60));

    var confirmed =
        new TokenService(config, loop, cache, controller, clock).confirm(token.sha256());
    loop.runFor(0);
    peers.reply(CheckSecret.class, _ -> true, new CheckedSecret(token, 0));
    loop.runFor(2_000);

    assertThat(((Refusal) confirmed.exceptionNow()).code()).isEqualTo(code);
  }
}
