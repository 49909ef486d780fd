package io.ringstream.shard;

import io.ringstream.api.Link;
import io.ringstream.fair.Sender;
import io.ringstream.link.PackedChunk;
import io.ringstream.net.Failure;
import io.ringstream.net.Request;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.OrderCounts;
import io.ringstream.predicate.Formula;
import io.ringstream.store.StoredChunk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** All that can be asked of a shard. */
public final class ShardMessages {
  private static final long BULK_BYTES = 64 * 1024;

  private ShardMessages() {}

  /** To the leader. Only the reply to a batch's last piece has a watermark. */
  record Save(int shard, Sender sender, Piece piece, long patienceMillis)
      implements Request<Saved> {
    @Override
    public boolean bulk() {
      return piece.bytes() > BULK_BYTES;
    }
  }

  record Saved(long watermark) {}

  /** To the leader: small batches that share a message and nothing else. */
  record SaveAll(List<Save> saves) implements Request<AllSaved> {
    @Override
    public boolean bulk() {
      return saves.stream().mapToLong(save -> save.piece().bytes()).sum() > BULK_BYTES;
    }
  }

  record AllSaved(List<Fate> fates) {}

  /** A batch's watermark, or else why it has none. */
  record Fate(long watermark, @Nullable Failure failure) {
    static Fate of(@Nullable Saved saved, Throwable thrown) {
      return saved != null ? new Fate(saved.watermark(), null) : new Fate(0, Failure.of(thrown));
    }

    void tell(CompletableFuture<Saved> reply) {
      if (failure == null) {
        reply.complete(new Saved(watermark));
      } else {
        reply.completeExceptionally(failure.toException());
      }
    }
  }

  /**
   * To any copy: the next links from {@code from}, as that layout's generation is to see them.
   *
   * @param epoch of the shard, when control gave out {@code to}
   * @param live answers wait for these links; otherwise they are history, and give way
   * @param retired their labels are to be resolved through this many stages of the directory
   * @param maxLabels about how many labels the reply may have
   */
  public record Feed(
      int shard,
      int epoch,
      long from,
      long to,
      LayoutId layout,
      int retired,
      int maxLabels,
      boolean live)
      implements Request<Fed> {
    public static final int MAX_LINKS = 16_384;

    Feed startingAt(long position) {
      return new Feed(shard, epoch, position, to, layout, retired, maxLabels, live);
    }

    @Override
    public boolean bulk() {
      return true;
    }
  }

  /**
   * Bundles, and what they stand for.
   *
   * @param links the stored links before {@code reached} that survive
   * @param counts what the generation's last order found in them
   * @param bundled those that are in the bundles
   */
  public record Fed(
      long reached, long links, OrderCounts counts, int bundled, List<byte[]> bundles) {}

  /**
   * To any copy: links, with their tags as they were at that watermark.
   *
   * @param whole otherwise only their ends and times, since tags can be most of a link
   */
  public record Fetch(int shard, long[] positions, boolean whole, long watermark, long planVersion)
      implements Request<Fetched> {
    /** So many of the largest links still fit one message, with room for the tags of taggings. */
    public static final int MAX_LINKS = 1_000;

    @Override
    public boolean bulk() {
      return positions.length > MAX_LINKS / 4;
    }
  }

  public record Fetched(List<Link> links) {}

  /** To any copy: what would a cut do at that watermark, where the shard ended at {@code to}? */
  public record Survey(
      int shard,
      long to,
      long watermark,
      long planVersion,
      Formula formula,
      @Nullable Formula held,
      long budgetMillis)
      implements Request<Surveyed> {}

  /**
   * Counts, scaled up from a sample unless {@code exact}.
   *
   * @param matching the links that the cut would drop
   * @param held those of the others that match, and that a hold saves
   * @param matchingTimes the times of some of the matching links, drawn at random
   */
  public record Surveyed(
      long matching, long others, long held, boolean exact, long[] matchingTimes) {
    public Surveyed(long matching, long others, boolean exact, long[] matchingTimes) {
      this(matching, others, 0, exact, matchingTimes);
    }
  }

  /** To any copy: the next links from {@code from}, for a backup at that watermark. */
  public record Export(int shard, long from, long to, long watermark, long planVersion)
      implements Request<Exported> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  public record Exported(long reached, List<PackedChunk> chunks) {}

  /** From a copy that has a gap, to one that may not. */
  record Borrow(int shard, int epoch, long from, long to) implements Request<Lent> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /**
   * The chunks may lack what cuts in that version of the plan have dropped. They have been through
   * at least the first {@code purgedThrough} orders.
   */
  record Lent(List<StoredChunk> chunks, long planVersion, int purgedThrough) {}
}
