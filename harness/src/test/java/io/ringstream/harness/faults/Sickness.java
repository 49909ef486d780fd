package io.ringstream.harness.faults;

import io.ringstream.harness.cluster.ClusterSpec;
import java.nio.file.Path;

/** A fault that {@code saboteur.c} causes while a node's folder has a file of this name. */
enum Sickness {
  HUNG_WRITES,
  HUNG_RENAMES,
  HUNG_READS,
  FAILING_READS,
  HUNG_CONTROLLER_LOG,
  HUNG_STAGE_FILES,
  BLOCKED_LOG;

  /** Other tests do not pay for a look at these files before each read and write. */
  static ClusterSpec possibleIn(ClusterSpec spec) {
    return Saboteur.preloading(spec, Path.of(""), "SABOTEUR_SICKNESS=1");
  }
}
