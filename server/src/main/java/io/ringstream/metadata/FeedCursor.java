package io.ringstream.metadata;

import io.ringstream.api.Job;
import io.ringstream.model.CursorSigner;
import io.ringstream.model.Label;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.StoredFormat;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the feed of links goes on after an export. Until a job or a refresh changes it, a graph is
 * that export and the stored links beyond these positions. So no node keeps anything for a reader.
 *
 * @param exportedAt the export's watermark
 * @param edition null for the main forest
 * @param aim null unless the reader is on its way to a watermark
 */
@StoredFormat
public record FeedCursor(
    long exportedAt, @Nullable Edition edition, List<Long> positions, @Nullable Aim aim) {

  /** It tells a view from an earlier one with its id, and from itself before a refresh. */
  public record Edition(String view, long createdMillis, long nowMillis) {
    public static @Nullable Edition of(ClusterMetadata metadata, ForestGeneration serving) {
      if (!serving.isOfView()) {
        return null;
      }
      ViewScope scope = serving.scope();
      long createdMillis = metadata.forests().view(scope.id()).createdMillis();
      return new Edition(scope.id(), createdMillis, scope.selection().nowMillis());
    }
  }

  public record Aim(long watermark, List<Long> positions) {}

  public FeedCursor at(List<Long> reached, @Nullable Aim next) {
    return new FeedCursor(exportedAt, edition, List.copyOf(reached), next);
  }

  /** Whether the graph may have lost links since the export, or gained some from before it. */
  public boolean hasExpired(ClusterMetadata metadata) {
    boolean readsTags =
        edition != null
            || metadata.mutes(metadata.jobs().ended()).stream()
                .anyMatch(mute -> mute.spec().predicate().contains("tags"));
    JobList jobs = metadata.jobs();
    // A retired cut that dropped nothing may be all that is left of earlier ones that did.
    return isOfOtherEdition(metadata)
        || ShardGaps.anyAfter(metadata, exportedAt)
        || jobs.all().stream()
            .filter(job -> readsTags || job.kind() != Job.Kind.TAGGING)
            .filter(job -> !job.foundNothingToDrop() || job.number() <= jobs.retired())
            .anyMatch(
                job -> job.state() instanceof JobRecord.Done done && done.watermark() > exportedAt);
  }

  private boolean isOfOtherEdition(ClusterMetadata metadata) {
    if (edition == null) {
      return false;
    }
    Forest forest = metadata.forests().byView().get(edition.view());
    return forest == null
        || (forest.serving() != null && !edition.equals(Edition.of(metadata, forest.serving())));
  }

  public String text(Label key) {
    return signer(key, edition == null ? null : edition.view()).close(CborCodec.encode(this));
  }

  /** Refuses a text that this cluster did not give for that view. */
  public static FeedCursor parse(Label key, @Nullable String view, String text) {
    ByteBuffer contents = signer(key, view).open(text);
    return CborCodec.decodeStored(contents.array(), FeedCursor.class);
  }

  private static CursorSigner signer(Label key, @Nullable String view) {
    return new CursorSigner(key, "feed of links\n" + (view == null ? Forest.MAIN_VIEW : view));
  }
}
