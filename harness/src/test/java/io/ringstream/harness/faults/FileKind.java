package io.ringstream.harness.faults;

import io.ringstream.harness.cluster.Folders;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The kinds of file in a node's data folder. */
enum FileKind {
  SEGMENT("shard-\\d+/links/.*\\.segment"),
  JOURNAL("stages/.*\\.journal"),
  RUN("forest/.*\\.run"),
  NAME_RUN("forest/.*/(?!0-1\\.)[^/]*\\.names"),
  RETIRED_STAGE("forest/.*\\.stage"),
  BASE("forest/.*/0-1\\.(names|tree|groups)"),
  SHARD_LOG("shard-\\d+/log/.*/log_.*"),
  CONTROL_LOG("control/log/.*/log_.*"),
  SNAPSHOT("[^/]+/log/.*/snapshot\\.\\d+_\\d+"),
  VOTE("[^/]+/log/.*/raft-meta"),
  PLAN("plan");

  static final List<FileKind> OF_LINKS_AND_FOREST =
      List.of(SEGMENT, JOURNAL, RUN, NAME_RUN, RETIRED_STAGE, BASE);

  /** A log that has just begun holds nothing but its header. */
  private static final int SMALLEST_BYTES = 16;

  private final String pattern;

  FileKind(String pattern) {
    this.pattern = pattern;
  }

  List<Path> in(Path data) {
    return Folders.files(data).entrySet().stream()
        .filter(file -> data.relativize(file.getKey()).toString().matches(pattern))
        .filter(file -> file.getValue().size() >= SMALLEST_BYTES)
        .map(Map.Entry::getKey)
        .toList();
  }
}
