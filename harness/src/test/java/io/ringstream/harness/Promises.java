package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.oracle.Oracle;
import io.ringstream.harness.oracle.Verdict;
import io.ringstream.harness.recorder.Recorder;

/** Assertions about recorded runs. */
public final class Promises {
  private Promises() {}

  /** Finishes the run and has the oracle judge it. */
  public static History assertKept(Recorder recorder) {
    History history = recorder.finish();
    Verdict verdict = Oracle.judge(recorder.workload(), history);
    assertThat(verdict.examples()).as("%d violations", verdict.violations()).isEmpty();
    assertThat(verdict.answersChecked()).isPositive();
    return history;
  }

  /** The oracle accepts a job that fails, so a test that needs one done must say so. */
  public static Job assertDone(Recorder recorder, Instruction instruction) {
    Job job = recorder.awaitEnd(instruction);
    assertThat(job.state()).as("%s", job).isEqualTo(Job.State.DONE);
    return job;
  }
}
