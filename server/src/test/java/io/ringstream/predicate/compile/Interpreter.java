package io.ringstream.predicate.compile;

import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeFactory;
import io.ringstream.api.Link;
import java.time.Instant;
import java.util.Map;

/** CEL's own interpreter, given a whole expression and one link at a time. */
public final class Interpreter {
  private static final CelRuntime RUNTIME =
      CelRuntimeFactory.plannerRuntimeBuilder()
          .setOptions(CelOptions.current().enableHeterogeneousNumericComparisons(true).build())
          .build();

  private final CelRuntime.Program program;
  private final Instant now;

  public Interpreter(String cel, Instant now) throws CelException {
    this.program = RUNTIME.createProgram(PredicateCompiler.CHECKER.compile(cel).getAst());
    this.now = now;
  }

  public boolean test(Link link) throws CelEvaluationException {
    return (Boolean)
        program.eval(
            Map.of(
                "time",
                link.time(),
                "now",
                now,
                "src",
                link.src(),
                "dst",
                link.dst(),
                "sensor",
                link.sensor(),
                "kind",
                link.kind(),
                "sender",
                link.sender(),
                "received",
                link.received(),
                "tags",
                link.tags()));
  }
}
