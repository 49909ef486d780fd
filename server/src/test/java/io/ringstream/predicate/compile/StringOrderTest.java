package io.ringstream.predicate.compile;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.model.Chunks;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StringOrderTest {
  private static final List<String> IN_ORDER =
      List.of("a", "a\uFF5A", "a😀", "\uD7FB", "\uE000", "\uFB01", "😀");

  @Test
  void stringsAreOrderedByCodePoints() {
    for (int i = 0; i < IN_ORDER.size(); i++) {
      for (int j = 0; j < IN_ORDER.size(); j++) {
        String left = IN_ORDER.get(i);
        String right = IN_ORDER.get(j);
        Map.of("<", i < j, "<=", i <= j, ">", i > j, ">=", i >= j)
            .forEach(
                (operator, expected) -> {
                  for (String form : List.of("src %2$s dst", "src %2$s '%3$s'", "'%s' %s '%s'")) {
                    String cel = form.formatted(left, operator, right);
                    assertThat(holds(PredicateCompiler.compile(cel, Instant.EPOCH), left, right))
                        .as("%s, of %s and %s", cel, left, right)
                        .isEqualTo(expected);
                  }
                });
      }
    }
  }

  private static boolean holds(Formula formula, String src, String dst) {
    var link = new Link(src, dst, Instant.EPOCH, "", List.of(), "", "", Instant.EPOCH);
    return LinkPredicate.of(formula).matches(Chunks.of(List.of(link))).get(0);
  }
}
