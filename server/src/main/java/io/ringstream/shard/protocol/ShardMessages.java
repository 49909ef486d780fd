package io.ringstream.shard.protocol;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.ringstream.api.Link;
import io.ringstream.home.Attempt;
import io.ringstream.home.GridRoute;
import io.ringstream.home.WindowOutcome;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.model.Batch;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.rpc.ErrorResponse;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.predicate.Formula;
import io.ringstream.shard.store.StoredChunk;
import io.ringstream.shard.store.TermHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The requests that a shard serves. */
public final class ShardMessages {
  private static final long BULK_BYTES = 64 * 1024;

  private ShardMessages() {}

  /**
   * Asks the leader to save a fragment. Only the reply to a batch's last fragment has a watermark.
   *
   * @param linksLeft those of this fragment and of its batch's later ones
   * @param waitedMillis since the batch's first try, if it has been refused before, or else 0
   * @param routingVersion of the routing that chose the shard
   * @param isProbe it carries no links, and only asks whether this shard has saved the batch
   */
  public record Save(
      int shard,
      ClientKey sender,
      BatchFragment fragment,
      long timeoutMillis,
      long linksLeft,
      long waitedMillis,
      int routingVersion,
      boolean isProbe)
      implements RpcRequest<Saved> {
    /** For a batch's last fragment. */
    public Save(int shard, ClientKey sender, BatchFragment fragment, long timeoutMillis) {
      this(shard, sender, fragment, timeoutMillis, fragment.links(), 0, 0, false);
    }

    public static Save probe(int shard, Batch batch, int routingVersion, long timeoutMillis) {
      var empty = new BatchFragment(0, 0, true, batch.origin(), List.of());
      return new Save(shard, batch.sender(), empty, timeoutMillis, 0, 0, routingVersion, true);
    }

    @Override
    public boolean bulk() {
      return fragment.bytes() > BULK_BYTES;
    }
  }

  /** It has {@code times} if the leader has saved the batch for this very request. */
  public record Saved(long watermark, @Since(FeatureLevels.THIRD) @Nullable ShardTimes times) {
    /** The reply to a fragment before the last, and to a probe for a batch that the shard lacks. */
    public static final Saved NOT_YET = new Saved(0);

    /** The reply to a probe, if the shard lacks the batch and all later ones of its producer. */
    public static final Saved NONE_FROM_HERE = new Saved(-2);

    /** Nothing was saved, because the routing has changed. */
    public static final Saved MISROUTED = new Saved(-1);

    public Saved(long watermark) {
      this(watermark, null);
    }
  }

  /** Asks the leader to save several small, independent batches that share one message. */
  public record SaveAll(List<Save> saves) implements RpcRequest<AllSaved> {
    @Override
    public boolean bulk() {
      return saves.stream().mapToLong(save -> save.fragment().bytes()).sum() > BULK_BYTES;
    }
  }

  public record AllSaved(List<SaveResult> fates) {}

  /** A batch's watermark, or else why it has none. */
  record SaveResult(
      long watermark,
      @Nullable ErrorResponse failure,
      @Since(FeatureLevels.THIRD) @Nullable ShardTimes times) {
    static SaveResult of(@Nullable Saved saved, Throwable thrown) {
      return saved != null
          ? new SaveResult(saved.watermark(), null, saved.times())
          : new SaveResult(0, ErrorResponse.of(thrown), null);
    }

    void tell(CompletableFuture<Saved> reply) {
      if (failure == null) {
        reply.complete(new Saved(watermark, times));
      } else {
        reply.completeExceptionally(failure.toException());
      }
    }
  }

  /**
   * The next links from {@code from}, as that ring epoch's generation is to see them.
   *
   * @param epoch of the shard, when the controller gave out {@code to}
   * @param live answers wait for these links; otherwise they are history, and give way
   * @param retired their labels are to be resolved through this many stages of the directory
   * @param maxLabels about how many labels the reply may have
   */
  public record Feed(
      int shard,
      int epoch,
      long from,
      long to,
      RingEpochId ringEpoch,
      int retired,
      int maxLabels,
      boolean live) {
    /** With one more chunk, the names of this many links just fit a bundle. */
    public static final int MAX_LINKS = 28_672;
  }

  /**
   * Asks any replica to take the next links of {@code read} to their homes. If it declines, it has
   * claimed no name.
   */
  public record FeedWindow(
      Feed read,
      int era,
      long watermark,
      @Nullable GridRoute route,
      @Since(FeatureLevels.THIRD) @Nullable Attempt attempt)
      implements RpcRequest<WindowResponse> {
    /**
     * With a costly predicate, one chunk can take minutes. A connection that falls silent fails
     * much sooner.
     */
    public static final long TIMEOUT_MILLIS = 600_000;

    @Override
    public boolean resumable() {
      return true;
    }

    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** Asks any node to request each of those windows from the node at the same place. */
  public record FeedRow(List<Integer> nodes, List<FeedWindow> windows)
      implements RpcRequest<RowResponse> {
    @Override
    public boolean resumable() {
      return true;
    }

    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** It has no windows if one of them failed, and then names the node to blame, if it can. */
  public record RowResponse(List<RowWindow> windows, int suspect) {
    public static RowResponse failedAt(int node) {
      return new RowResponse(List.of(), node);
    }
  }

  /** The response is null if the node declined. */
  public record RowWindow(@Nullable WindowResponse response) {}

  /**
   * A window that has been fed.
   *
   * @param links the stored links before {@code reached} that survive
   * @param counts what the generation's last job found in them
   */
  public record WindowResponse(
      long reached, long links, JobMatchCounts counts, WindowOutcome outcome) {}

  /**
   * Asks any replica for links, with their tags as they were at that watermark.
   *
   * @param positions in ascending order. The reply has the links of the first ones, at least one
   * @param whole otherwise only their ends and times, since tags can be most of a link
   * @param maxBytes the reply ends with the link that brings its heap to this size
   */
  public record Fetch(
      int shard,
      long[] positions,
      boolean whole,
      long watermark,
      long metadataVersion,
      int maxBytes)
      implements RpcRequest<Fetched> {

    public static final int MAX_LINKS = 1_000;

    @Override
    public boolean bulk() {
      return positions.length > MAX_LINKS / 4 || maxBytes > 128 << 10;
    }
  }

  public record Fetched(List<Link> links) {}

  /**
   * Asks any replica to go on counting what a cut would drop at that watermark.
   *
   * @param earlier how far the count has come
   * @param sampleEvery 0, unless the aging of release 0.3 asks, which is declined
   * @param retentionStartSecond if set, the reply has counts by sender and period of arrival
   * @param only null if all counts are wanted
   */
  @JsonIgnoreProperties("withArrivals")
  public record CountMatches(
      int shard,
      MatchTally earlier,
      long watermark,
      long metadataVersion,
      Formula formula,
      @Nullable Formula held,
      long budgetMillis,
      long sampleEvery,
      @Since(FeatureLevels.THIRD) @Nullable Long retentionStartSecond,
      @Since(FeatureLevels.THIRD) @Nullable Only only)
      implements RpcRequest<CountedMatches> {
    /** What is enough, so that less need be read. The tally's other counts may then be too low. */
    public enum Only {
      /** The matching links and the held ones. */
      MATCHES,
      /** The same, but the turn ends once a link matches that is not held. */
      FIRST_MATCH
    }

    public boolean countsBySender() {
      return retentionStartSecond != null;
    }

    @Override
    public boolean bulk() {
      return countsBySender();
    }
  }

  /** The {@code tally} includes earlier requests, while {@code arrivals} covers only this one. */
  @JsonIgnoreProperties("senders")
  public record CountedMatches(
      MatchTally tally, @Since(FeatureLevels.THIRD) List<Arrivals> arrivals) {}

  /** Asks any replica for the next links from {@code from}, for a backup at that watermark. */
  public record Export(int shard, long from, long to, long watermark, long metadataVersion)
      implements RpcRequest<Exported> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  public record Exported(long reached, List<PackedChunk> chunks) {}

  /**
   * Sent by a replica that has a gap, to fetch the missing links from another.
   *
   * @param history the sender's. With it, the other lends the links on which both histories agree,
   *     and needs no leader's word that they belong to the epoch.
   */
  public record FetchRange(
      int shard,
      int epoch,
      long from,
      long to,
      @Since(FeatureLevels.THIRD) @Nullable TermHistory history)
      implements RpcRequest<RangeResponse> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /**
   * The chunks may lack what cuts in that version of the metadata have dropped. They have been
   * through at least the first {@code purgedThrough} jobs.
   */
  public record RangeResponse(List<StoredChunk> chunks, long metadataVersion, int purgedThrough) {}
}
