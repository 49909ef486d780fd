package io.ringstream.predicate.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.ringstream.api.Refusal;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlipAdviceTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          time < "2026-01-01";                timestamp("2026-01-01T00:00:00Z")
          time < 2026-01-01;                  timestamp("2026-01-01T00:00:00Z")
          '2026-01-01 14:30' > received;      timestamp("2026-01-01T14:30:00Z")
          time >= 2026-01-01T01:02:03+02:00;  timestamp("2026-01-01T01:02:03+02:00")
          tags == "x";                        write "x" in tags
          "x" != tags;                        write !("x" in tags)
          tags.contains('x');                 write 'x' in tags
          !"x" in tags;                       write !("x" in tags)
          kind == dns;                        write "dns"
          kind == tcp/22;                     write "tcp/22"
          kind in [dns, tls];                 write "dns"
          sensor == sensor-17;                write "sensor-17"
          src == host:10.1.2.3 && true;       write "host:10.1.2.3"
          src = "a";                          Write == instead of =.
          src <> "a";                         Write != instead of <>.
          src == "a" and dst == "b";          Write && instead of and.
          (src == "a" OR dst == "b");         Write || instead of OR.
          "a" not in tags;                    Negate a test with !
          not ("a" in tags);                  Negate a test with !
          time < now - 30d;                   duration("720h")
          time < now - "2 weeks";             duration("336h")
          now - time > 90m;                   duration("90m")
          time < now - duration(12h);         duration("12h")
          kind in ("a", "b");                 square brackets
          src contains "a";                   dst.endsWith(
          src.startswith("a");                startsWith
          source == "a";                      no variable source
          """)
  void saysWhatToWrite(String cel, String advice) {
    assertThat(refusalOf(cel).detail()).contains(advice);
  }

  @Test
  void textThatOnlyLooksLikeASlipElsewhereGetsNoAdvice() {
    assertThat(refusalOf("src == 'this and a = b' && (").detail()).contains("Syntax error");
    assertThat(refusalOf("src.lower() == 'a'").detail()).contains("undeclared reference");
  }

  @Test
  void theSlipIsFoundOnALaterLineAndAfterWideCharacters() {
    String cel = "true &&\r\nsrc == '" + "😀".repeat(300) + "' and true";

    assertThat(refusalOf(cel).detail()).isEqualTo("Write && instead of and.");
  }

  private static Refusal refusalOf(String cel) {
    return catchThrowableOfType(Refusal.class, () -> PredicateCompiler.compile(cel, Instant.EPOCH));
  }
}
