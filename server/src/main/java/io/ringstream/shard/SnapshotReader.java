package io.ringstream.shard;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.forest.Fingerprints;
import io.ringstream.link.Chunk;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.shard.index.LinkIndex;
import io.ringstream.store.LinkStore;
import io.ringstream.store.MissingLinks;
import io.ringstream.store.Span;
import io.ringstream.store.StoredChunk;
import java.util.BitSet;
import java.util.List;

/** One replica's links as they were at one watermark: with its cuts, tags and mutes applied. */
public final class SnapshotReader {
  private final Briefing briefing;
  private final long watermark;
  private final long seed;
  private final Rules rules;
  private final LinkStore store;
  private final LinkIndex index;

  /** Opens readers of this node's replicas. */
  public interface Factory {
    /** Throws {@link PeerFailure} if this node has no such replica, or only an older plan. */
    SnapshotReader open(int shard, long watermark, long planVersion);
  }

  /** A chunk, the position of each of its rows, and the rows that count. */
  public record Rows(Chunk chunk, long[] positions, BitSet rows) {}

  SnapshotReader(Briefing briefing, Plan plan, int shard, ShardMachine replica, long watermark) {
    this.briefing = briefing;
    this.watermark = watermark;
    seed = seedOf(plan);
    rules = new Rules(plan, shard, plan.ordersInEffectAt(watermark), replica.purgedThrough());
    store = replica.store();
    index = replica.index();
  }

  /** A secret that all nodes share, for hashing names. */
  static long seedOf(Plan plan) {
    return new Fingerprints(plan.key()).of("\0index").high();
  }

  public long seed() {
    return seed;
  }

  public LinkIndex index() {
    return index;
  }

  /** As {@link LinkStore#read}, but it throws {@link PeerFailure} for links that are missing. */
  public List<StoredChunk> read(Span span, int maxLinks) {
    try {
      return store.read(span, maxLinks);
    } catch (MissingLinks missing) {
      throw PeerFailure.declined(String.valueOf(missing.getMessage()));
    }
  }

  /** Whether every link in the index counts, because all cuts are purged and no mute applies. */
  public boolean keepsAll(boolean withMuted) {
    return rules.keepAll(withMuted);
  }

  /** The links in a span of a chunk, which must have some. */
  public Rows rows(StoredChunk stored, Span span, boolean withMuted) {
    Rules.Sifted sifted = rules.sift(stored, span);
    return new Rows(
        sifted.chunk(), sifted.positions(), withMuted ? sifted.rows() : rules.unmuted(sifted));
  }

  /** Call this after reading: the purge of a later cut may have removed links that count here. */
  public void requireNoLaterCut() {
    requireNoCutAfter(briefing.plan(), watermark);
  }

  public static void requireNoCutAfter(Plan plan, long watermark) {
    if (plan.cutAfter(watermark).isPresent()) {
      throw new Refusal(
          Code.CURSOR_EXPIRED,
          "A cut has taken effect since the first page. Start again from the first page.");
    }
  }
}
