package io.ringstream.harness.oracle;

import io.ringstream.api.Order.Kind;
import io.ringstream.harness.history.Instruction;

/** An order that was done. {@code dropped} is what the cluster claims of a cut. */
record Effect(Instruction instruction, long scope, long watermark, long dropped) {

  boolean is(Kind kind) {
    return instruction.kind() == kind;
  }
}
