package io.ringstream.harness.oracle;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The promises that a history breaks, with the first few cases of each. */
public final class Verdict {
  private static final int EXAMPLES_PER_PROMISE = 5;

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final List<String> examples = new ArrayList<>();
  private long answersChecked;

  Verdict() {}

  public Set<Promise> broken() {
    return Set.copyOf(counts.keySet());
  }

  public long violations() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Empty if every promise was kept. */
  public List<String> examples() {
    return List.copyOf(examples);
  }

  public long answersChecked() {
    return answersChecked;
  }

  void countAnswer() {
    answersChecked++;
  }

  /** Notes a breach unless {@code kept}. The evidence is put into words only then. */
  void require(boolean kept, Promise promise, Object... evidence) {
    if (!kept && counts.merge(promise, 1L, Long::sum) <= EXAMPLES_PER_PROMISE) {
      var words = new StringBuilder(promise + ":");
      for (Object piece : evidence) {
        words.append(' ').append(piece);
      }
      examples.add(words.toString());
    }
  }
}
