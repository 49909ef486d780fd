package io.ringstream.metadata;

import io.ringstream.api.Restore;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A restore, and how far it has got. */
public record StoredRestore(Request request, Progress progress) {
  /** Shards recognize a page that is sent again for eight days. */
  public static final Duration RESUMABLE_FOR = Duration.ofDays(7);

  /** A backup, wherever it is stored. {@code manifest} is its key, which no other backup has. */
  public record Source(String manifest, String id, long takenMillis, long links) {
    /** A backup that a client reads, and sends to the nodes. */
    public static Source sent(String id, long links) {
      return new Source("", id, 0, links);
    }

    public boolean isSent() {
      return manifest.isEmpty();
    }
  }

  /**
   * {@code beganMillis} is that of the first try. {@code bytes} are those of the backup's files of
   * links, or 0 if unknown.
   */
  public record Request(
      Source source,
      Restore.Options options,
      String by,
      long beganMillis,
      @Since(FeatureLevels.SECOND) long bytes) {
    public Request(Source source, Restore.Options options, String by, long beganMillis) {
      this(source, options, by, beganMillis, 0);
    }
  }

  /** How many notes the steps before the last have made, and whether they left out a setting. */
  public record EarlierSteps(int notes, boolean lacksSettings) {}

  /**
   * What has been done.
   *
   * @param links all pages up to that many of the backup's links are saved, and maybe later ones
   * @param audit the number of the last entry that was taken from the backup's audit log
   * @param reason why it has failed, or else why it waits
   * @param earlier what the steps before the last have left. Null before feature level 2.
   */
  public record Progress(
      Restore.Step step,
      long links,
      long audit,
      List<String> notes,
      boolean lacksSettings,
      @Nullable String reason,
      boolean failed,
      @Since(FeatureLevels.SECOND) @Nullable EarlierSteps earlier) {
    public static final Progress NONE =
        new Progress(Restore.Step.PREPARING, 0, 0, List.of(), false, null, false, null);

    /** Every node is sent the notes with the metadata. */
    private static final int MAX_NOTES = 50;

    private static final int MAX_NOTE_CHARS = 600;

    public Progress at(Restore.Step next) {
      return new Progress(next, links, audit, notes, lacksSettings, null, false, earlier);
    }

    public Progress withLinks(long saved) {
      return new Progress(step, saved, audit, notes, lacksSettings, reason, failed, earlier);
    }

    public Progress withAudit(long number) {
      return new Progress(step, links, number, notes, lacksSettings, reason, failed, earlier);
    }

    public Progress noting(List<String> more, boolean isComplete) {
      List<String> all =
          Stream.concat(notes.stream(), more.stream().map(Progress::shortened)).distinct().toList();
      if (all.size() > MAX_NOTES) {
        all =
            Stream.concat(
                    all.stream().limit(MAX_NOTES),
                    Stream.of("Further notes are only in the nodes' logs."))
                .toList();
      }
      return new Progress(
          step, links, audit, all, lacksSettings || !isComplete, reason, failed, earlier);
    }

    public Progress waitingFor(@Nullable String why) {
      return new Progress(step, links, audit, notes, lacksSettings, why, false, earlier);
    }

    /** Once all links are in, a failure must not keep the cluster from serving. */
    public Progress failing(String why) {
      return step == Restore.Step.FINISHING
          ? noting(List.of("Views, watches or the audit log may be missing. " + why), false)
              .at(Restore.Step.FINISHED)
          : new Progress(step, links, audit, notes, lacksSettings, shortened(why), true, earlier);
    }

    /** Keeps what has been noted so far, however often the last step is repeated. */
    public Progress keepingNotes() {
      return new Progress(
          step,
          links,
          audit,
          notes,
          lacksSettings,
          reason,
          failed,
          new EarlierSteps(notes.size(), lacksSettings));
    }

    /** A finished restore repeats its last step, in which other options can add something. */
    public Progress resumed() {
      if (step != Restore.Step.FINISHED) {
        return at(step);
      }
      EarlierSteps kept = earlier == null ? new EarlierSteps(0, false) : earlier;
      return new Progress(
          Restore.Step.FINISHING,
          links,
          audit,
          List.copyOf(notes.subList(0, kept.notes())),
          kept.lacksSettings(),
          null,
          false,
          earlier);
    }

    private static String shortened(String text) {
      return text.codePointCount(0, text.length()) <= MAX_NOTE_CHARS
          ? text
          : text.substring(0, text.offsetByCodePoints(0, MAX_NOTE_CHARS)) + "...";
    }
  }

  public StoredRestore with(Progress next) {
    return new StoredRestore(request, next);
  }

  public Restore.State state() {
    if (progress.failed()) {
      return Restore.State.FAILED;
    }
    return progress.step() == Restore.Step.FINISHED ? Restore.State.DONE : Restore.State.RUNNING;
  }

  /** Of a backup that is sent to them, the nodes only build the forest. */
  public boolean isUpToTheNodes() {
    return state() == Restore.State.RUNNING
        && (!request.source().isSent() || progress.step() == Restore.Step.FOREST);
  }

  /** Whether an answer could lack links of the backup. */
  public boolean lacksLinks() {
    return progress.step().compareTo(Restore.Step.FINISHING) < 0;
  }

  /** For the status and for refusals, until it is done. */
  public String warning() {
    String reason = progress.reason() == null ? "" : " " + progress.reason();
    if (request.source().isSent()) {
      return "The restore of the backup %s has not finished.%s If its command has ended, run it again with --resume."
          .formatted(request.source().id(), reason);
    }
    String extent =
        String.format(
            Locale.ROOT,
            "%,d of the %,d links of the backup %s",
            progress.links(),
            request.source().links(),
            request.source().id());
    return progress.failed()
        ? "The restore has failed after %s.%s Fix that, and run it again with --resume."
            .formatted(extent, reason)
        : "A restore is under way, and has saved %s.%s".formatted(extent, reason);
  }

  public Restore describe() {
    Source source = request.source();
    return new Restore(
        request.options().from(),
        source.id(),
        Instant.ofEpochMilli(source.takenMillis()),
        state(),
        progress.step(),
        source.links(),
        progress.links(),
        progress.reason(),
        state() == Restore.State.DONE && !progress.lacksSettings(),
        progress.notes(),
        request.options().withoutWebhooks());
  }
}
