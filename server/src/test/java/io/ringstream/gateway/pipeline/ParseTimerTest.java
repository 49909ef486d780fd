package io.ringstream.gateway.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.ringstream.KnownBug;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.ParseOptions;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ParseTimerTest {
  private long leftMillis = 4_500;
  private long cpuMillis;
  private boolean isRepeat;
  private final ParseTimer timer =
      new ParseTimer(() -> leftMillis, 4_500, () -> isRepeat, () -> cpuMillis * 1_000_000);

  @Test
  @ExpectedToFail(
      value = "A body that a busy node cannot parse in time never gets a final refusal",
      withExceptions = KnownBug.class)
  void aBodyThatIsTooSlowAgainOnHalfACoreIsRefusedForGood() {
    isRepeat = true;
    leftMillis = 0;
    cpuMillis = 2_250;

    KnownBug.showsIn(
        () ->
            assertThat(catchThrowableOfType(Refusal.class, timer::requireTimeLeft).code())
                .isEqualTo(Code.TOO_LARGE));
  }

  @ParameterizedTest
  @CsvSource({"4400, true, TOO_LARGE", "4400, false, BACKPRESSURE", "1000, true, BACKPRESSURE"})
  void anOverdueParseEndsAndIsRefusedForGoodOnlyIfItUsedTheTimeItself(
      long usedMillis, boolean again, Code code) {
    isRepeat = again;
    var body = new ByteArrayInputStream("a b\n".repeat(1_000_000).getBytes(UTF_8));
    var options = new ParseOptions(BodyFormat.EDGES, false, "", null, List.of(), Set.of(), 0);

    Refusal refusal =
        catchThrowableOfType(
            Refusal.class,
            () ->
                new BodyParser()
                    .read(
                        body,
                        null,
                        options,
                        _ -> {
                          leftMillis = 0;
                          cpuMillis = usedMillis;
                        },
                        timer::requireTimeLeft,
                        null));

    assertThat(refusal.code()).isEqualTo(code);
    assertThat(body.available()).isGreaterThan(3_000_000);
  }
}
