package io.ringstream.harness.oracle;

import io.ringstream.api.Job.Kind;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.Rule;
import java.util.List;

/**
 * A job that was done. The counts are what the cluster claims, or -1.
 *
 * @param holds those that were in force at its scope
 */
record Effect(
    Instruction instruction,
    long scope,
    long watermark,
    long dropped,
    long held,
    long matched,
    List<Rule> holds) {

  boolean is(Kind kind) {
    return instruction.kind() == kind;
  }

  boolean spares(Batch batch, int row, int tags) {
    return holds.stream().anyMatch(hold -> hold.test().matches(batch, row, tags));
  }
}
