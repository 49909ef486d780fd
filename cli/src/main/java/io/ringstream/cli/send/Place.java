package io.ringstream.cli.send;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A place in a followed log that can be found again after a restart.
 *
 * @param finishedHeads the hashes of the beginnings of the last few files before this one
 * @param archive the folder below the log's to which rotated files are known to go
 * @param closed see {@link PassedFiles}
 * @param ends see {@link PassedFiles}. Older versions stored none, which reads as null.
 */
record Place(
    Fingerprint fingerprint,
    String key,
    long bornMillis,
    List<String> finishedHeads,
    @Nullable String archive,
    Map<String, Fingerprint> closed,
    @Nullable List<PassedFiles.End> ends) {
  Place {
    closed = Objects.requireNonNullElse(closed, Map.of());
  }

  static Place in(LogFile file, Fingerprint at) {
    return new Place(at, file.key(), file.bornMillis(), List.of(), null, Map.of(), List.of());
  }
}
