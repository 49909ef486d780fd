package io.ringstream.predicate.eval;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.predicate.compile.PredicateCompiler;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TagEffectTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          'x' in tags;                                         true;  false
          'y' in tags;                                         false; false
          time < now - duration('1h') && !('x' in tags);       false; true
          size(tags) > 2;                                      true;  false
          size(tags) == 0;                                     false; true
          size(tags) == 1;                                     true;  true
          tags.exists(t, t.startsWith('case-'));               false; false
          tags.exists(t, t.matches('^[w-z]$'));                true;  false
          tags.all(t, t == 'y');                               false; true
          tags.exists(t, t == sensor);                         true;  false
          ('x' in tags) != (kind == 'dns');                    true;  true
          now.getHours() == 3 && 'x' in tags;                  true;  false
          now.getHours() != 3 || !('x' in tags);               false; true
          (now.getHours() == 3 ? 'x' : 'y') in tags;           true;  false
          """)
  void saysWhatTheTagCanDoAtAnyTime(String cel, boolean mayAdd, boolean mayRemove) {
    assertThat(TagEffect.of(PredicateCompiler.outline(cel, Instant.EPOCH), "x"))
        .isEqualTo(new TagEffect(mayAdd, mayRemove));
  }
}
