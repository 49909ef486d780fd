package io.ringstream.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.predicate.Formula;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobArchiveReaderTest {
  @Test
  void aListThatIsCutShortStillHasEveryMuteInForce() {
    JobRecord newest = done(4, Job.Kind.MUTE, "new");
    ClusterMetadata metadata =
        TestMetadata.founding(1)
            .with(done(1, Job.Kind.MUTE, "old"))
            .with(done(2, Job.Kind.MUTE, "lifted"))
            .with(done(3, Job.Kind.UNMUTE, "lifted"))
            .with(newest);

    assertThat(JobArchiveReader.withOlderMutesInForce(List.of(newest), metadata))
        .extracting(job -> job.spec().id())
        .containsExactly("old", "new");
  }

  private static JobRecord done(int number, Job.Kind kind, String id) {
    var spec = new JobSpec(kind, id, "false", new Formula.Constant(false), null, "desk", 0);
    var state = new JobRecord.Done(number, 0, 0, false, JobMatchCounts.NONE);
    return new JobRecord(number, spec, number, new long[1], state);
  }
}
