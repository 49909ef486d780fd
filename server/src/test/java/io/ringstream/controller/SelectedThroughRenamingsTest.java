package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.controller.RandomLogs.Log;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.StoredView;
import io.ringstream.metadata.ViewSelection;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.predicate.eval.LinkPredicate;
import java.time.Instant;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mute or a view still selects a machine's links once its sensor's requests state a site. */
class SelectedThroughRenamingsTest extends RenamingFixture {
  private static final String WHERE = "src == 'host:10.0.0.5'";
  private static final Log CONNECTION =
      new Log(BodyFormat.CSV, "src_ip,dst_ip,time\n10.0.0.5,203.0.113.9,2026-01-01T00:00:00Z\n");

  private final Formula formula = PredicateCompiler.compile(WHERE, Instant.EPOCH);

  @BeforeEach
  void createTheSensor() {
    calendarAheadMillis = Instant.parse("2026-06-01T00:00:00Z").toEpochMilli();
    change(it -> it.withFeatureLevel(FeatureLevels.FOURTH));
    createSensor(sender.token(), "");
  }

  @Test
  @ExpectedToFail(
      value = "A mute gains no names, and the request is not refused",
      withExceptions = KnownBug.class)
  void aMuteMissesNoLinkForTheSiteOfItsRequest() {
    var spec = new JobSpec(Job.Kind.MUTE, "m", WHERE, formula, null, "root", nowMillis());
    change(it -> it.with(new JobRecord(1, spec, 1, new long[1], new JobRecord.Queued())));

    assertThatASiteChangesNothingFor(() -> metadata().jobs().all().getLast().spec().drops());
  }

  @Test
  @ExpectedToFail(
      value = "A view gains no names, and the request is not refused",
      withExceptions = KnownBug.class)
  void aViewMissesNoLinkForTheSiteOfItsRequest() {
    var selection = new ViewSelection(formula, 0);
    var view = new StoredView(WHERE, null, "ann", 0, selection, 1, 0, 0, null, null, "ann", false);
    change(it -> it.withView("v", view, Forest.NONE));

    assertThatASiteChangesNothingFor(() -> metadata().forests().view("v").newest().formula());
  }

  private void assertThatASiteChangesNothingFor(Supplier<Formula> stored) {
    Link before = send(CONNECTION, nowMillis()).getFirst();
    assertThat(matches(stored.get(), before)).isTrue();

    state(Declarations.SITE, "oslo");
    Link after = send(CONNECTION, nowMillis()).getFirst();

    assertThat(after.src()).isEqualTo("host:oslo/10.0.0.5");
    KnownBug.showsIn(() -> assertThat(matches(stored.get(), after)).isTrue());
  }

  private static boolean matches(Formula formula, Link link) {
    var builder = new ChunkBuilder();
    builder.add(link);
    return !LinkPredicate.of(formula).matches(builder.take()).isEmpty();
  }
}
