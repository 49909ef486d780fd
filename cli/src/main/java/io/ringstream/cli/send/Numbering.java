package io.ringstream.cli.send;

import io.ringstream.cli.terminal.Failure;
import org.jspecify.annotations.Nullable;

/** {@code --newest-number}: which of a log's numbered rotations the user says is the newest. */
enum Numbering {
  /** As {@link #LOWEST_IS_NEWEST}, but the command stops if the files contradict that. */
  UNSTATED,
  LOWEST_IS_NEWEST,
  HIGHEST_IS_NEWEST;

  static Numbering parse(@Nullable String word) {
    return switch (word) {
      case null -> UNSTATED;
      case "lowest" -> LOWEST_IS_NEWEST;
      case "highest" -> HIGHEST_IS_NEWEST;
      default -> throw new Failure("--newest-number takes lowest or highest.");
    };
  }
}
