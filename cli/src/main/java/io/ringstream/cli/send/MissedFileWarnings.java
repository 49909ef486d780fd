package io.ringstream.cli.send;

import com.google.common.base.Ascii;
import io.ringstream.cli.send.LogFolder.Sibling;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Tells the user of files that may have had a followed log's name, and are not sent. */
final class MissedFileWarnings {
  private static final int LISTED_CHARS = 1000;

  private final LogFolder folder;
  private final Consumer<String> onLoss;
  private final Set<String> reported = new HashSet<>();

  MissedFileWarnings(LogFolder folder, Consumer<String> onLoss) {
    this.folder = folder;
    this.onLoss = onLoss;
  }

  /** Files may have gone to a place that is not searched. */
  void goneSince(long sinceMillis, String sentence) {
    onLoss.accept(
        folder.knowsAllRotations()
            ? sentence
            : "%s If rotated files are moved elsewhere, send those since %s by hand, and name them with --rotated from now on."
                .formatted(sentence, Instant.ofEpochMilli(sinceMillis)));
  }

  void edited(long sentBytes) {
    onLoss.accept(
        "it begins as it did, but was shortened or edited, so it is sent from its start. Those of its first %d bytes that it still has count twice."
            .formatted(sentBytes));
  }

  void lookAlike(Sibling sibling) {
    if (reported.add(sibling.key())) {
      folder.requireUnambiguous(sibling.path());
      onLoss.accept(
          sibling.path()
              + " is not sent, as it may be another log's. If it is a rotation of this one, send it by hand, and name such files with --rotated from now on.");
    }
  }

  /** The log was rotated unwatched, to a name that does not show what the next would be. */
  void anyOf(List<Sibling> siblings) {
    List<String> paths =
        siblings.stream()
            .filter(it -> !folder.isRotation(it.path()) && !reported.contains(it.key()))
            .map(it -> it.path().toString())
            .toList();
    if (!paths.isEmpty()) {
      onLoss.accept(
          "it was rotated while this command was away, to a name that does not show what the next would be. If one of these files is a rotation too, send it by hand, and name such files with --rotated from now on: "
              + Ascii.truncate(String.join(", ", paths), LISTED_CHARS, "..."));
    }
  }
}
