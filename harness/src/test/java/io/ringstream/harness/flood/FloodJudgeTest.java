package io.ringstream.harness.flood;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Alert;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloodJudgeTest {
  private static final Pattern LINK = Pattern.compile("\"src\":\"([^\"]+)\",\"dst\":\"([^\"]+)\"");

  private final Sites sites = new Sites(0);
  private final FloodJudge.Name name = new FloodJudge.Name(0, 0);
  private final BatchLog oneBatch = new BatchLog(List.of(BatchKind.SCAN), new long[] {5});
  private final FloodJudge judge = new FloodJudge(sites, oneBatch, List.of());

  @Test
  void aSizeMustBeExactAtItsWatermark() {
    assertThat(judge.isRight(new FloodJudge.Size(name, 0, 5, 1_001))).isTrue();
    assertThat(judge.isRight(new FloodJudge.Size(name, 0, 4, 0))).isTrue();
    assertThat(judge.isRight(new FloodJudge.Size(name, 0, 5, 1_000))).isFalse();
    assertThat(judge.isRight(new FloodJudge.Size(name, 0, 4, 1_001))).isFalse();
  }

  @Test
  void anAnswerMustBeFreshAndNameTheRightSite() {
    int site = sites.siteOf(0);

    assertThat(judge.isRight(new FloodJudge.Connected(name, 5, 5, site, true))).isTrue();
    assertThat(judge.isRight(new FloodJudge.Connected(name, 6, 5, site, true))).isFalse();
    assertThat(judge.isRight(new FloodJudge.Connected(name, 5, 5, site + 1, true))).isFalse();
  }

  @Test
  void aViewMustNotKnowANameOfAnotherSite() {
    assertThat(judge.isRight(new FloodJudge.Outside(name, 0, 5, 0))).isTrue();
    assertThat(judge.isRight(new FloodJudge.Outside(name, 0, 5, 1_001))).isFalse();
  }

  @Test
  void aNameMustAlertOnceAndNotBeforeItsBatch() {
    var watch = new FloodWatch(sites, List.of(0), /* hasTarget= */ false);
    String seen = sites.newName(0, 0);

    assertThat(watch.wrongNames(List.of(alert(seen, 6)), oneBatch, judge)).isEmpty();
    assertThat(watch.wrongNames(List.of(), oneBatch, judge)).containsExactly(seen);
    assertThat(watch.wrongNames(List.of(alert(seen, 4)), oneBatch, judge)).containsExactly(seen);
    assertThat(watch.wrongNames(List.of(alert(seen, 5), alert(seen, 6)), oneBatch, judge))
        .containsExactly(seen);
    assertThat(watch.wrongNames(List.of(alert(seen, 5), alert("other", 5)), oneBatch, judge))
        .containsExactly("other");
  }

  @ParameterizedTest
  @ValueSource(longs = {25, 39, 40, 59, 60, 79, 80, 85})
  void sizesAreThoseOfAUnionFindBeforeAndAfterEachCut(long watermark) {
    List<BatchKind> kinds =
        new Random(7)
            .ints(90, 0, BatchKind.values().length)
            .mapToObj(kind -> BatchKind.values()[kind])
            .toList();
    var log = new BatchLog(kinds, LongStream.range(0, 90).toArray());
    var cuts =
        List.of(
            new FloodJudge.Cut(new Drop.Sensor(0), 30, 40),
            new FloodJudge.Cut(new Drop.Weeks(1), 50, 60),
            new FloodJudge.Cut(new Drop.Weeks(2), 70, 80),
            new FloodJudge.Cut(new Drop.Weeks(3), 82, 85));
    var parents = new HashMap<String, String>();
    for (int batch = 0; batch <= watermark; batch++) {
      BatchKind kind = kinds.get(batch);
      boolean cutFirst = watermark >= 60 && batch <= 50 && kind == BatchKind.FIRST_WEEK;
      boolean cutSecond = watermark >= 80 && batch <= 70 && kind.joinsSites();
      boolean cutThird =
          watermark >= 85 && batch <= 82 && (kind.joinsSites() || kind == BatchKind.THIRD_WEEK);
      String lines = sites.lines(batch, kind, Duration.ZERO);
      boolean cutSensor = watermark >= 40 && batch <= 30 && lines.contains("\"tap-0\"");
      if (!cutFirst && !cutSecond && !cutThird && !cutSensor) {
        LINK.matcher(lines)
            .results()
            .forEach(
                link -> parents.put(root(parents, link.group(2)), root(parents, link.group(1))));
      }
    }
    var sizes = new HashMap<String, Long>();
    List.copyOf(parents.keySet()).forEach(each -> sizes.merge(root(parents, each), 1L, Long::sum));

    var withCuts = new FloodJudge(sites, log, cuts);
    for (int site = 0; site < Sites.SITES; site++) {
      assertThat(withCuts.sizeOfGroup(site, watermark))
          .isEqualTo(sizes.getOrDefault(root(parents, sites.gateway(site)), 0L));
    }
  }

  private static Alert alert(String name, long watermark) {
    return new Alert(1, "watch", name, null, watermark, Instant.EPOCH);
  }

  private static String root(Map<String, String> parents, String name) {
    String parent = parents.computeIfAbsent(name, _ -> name);
    return parent.equals(name) ? name : root(parents, parent);
  }
}
