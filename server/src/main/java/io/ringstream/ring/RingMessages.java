package io.ringstream.ring;

import io.ringstream.api.Freshness;
import io.ringstream.forest.Candidates;
import io.ringstream.forest.Census;
import io.ringstream.forest.Evidence;
import io.ringstream.forest.Extent;
import io.ringstream.forest.Journal;
import io.ringstream.forest.Portion;
import io.ringstream.forest.Sets;
import io.ringstream.forest.Sighting;
import io.ringstream.forest.Tally;
import io.ringstream.net.Request;
import io.ringstream.net.Request.Done;
import io.ringstream.plan.LayoutId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What travels round the ring, and what others may ask of it. */
public final class RingMessages {
  private RingMessages() {}

  /**
   * To the stage after those in {@code tallies}. Every parcel visits every open stage, in order.
   *
   * @param sequence its number among all parcels of the layout
   * @param turn its number among those sent to this stage, which may have opened late
   * @param sightings those of all its questions, which come after all its links
   * @param census only if one of its questions is about the shape of the graph
   */
  record Parcel(
      LayoutId layout,
      long planVersion,
      long sequence,
      long turn,
      List<byte[]> bundles,
      List<Sighting> sightings,
      @Nullable Census census,
      List<Tally> tallies)
      implements Request<Done> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** From the builder to the head: the parcel has been round. */
  record Returned(
      LayoutId layout,
      long sequence,
      List<Sighting> sightings,
      @Nullable Census census,
      List<Tally> tallies)
      implements Request<Done> {}

  /** From the last stage to the head: there is no room for what it holds. */
  record Overflow(LayoutId layout) implements Request<Done> {}

  /** To the serving head: where are these entities, at one watermark? */
  public record Ask(
      List<Sighting> sightings, boolean wantsShape, Freshness freshness, long patienceMillis)
      implements Request<Sighted> {}

  /** To the head of that layout: where do its sealed stages have these? That never changes. */
  public record Trace(LayoutId layout, List<Sighting> sightings) implements Request<Traced> {}

  public record Traced(List<Sighting> sightings) {}

  /** The answer to any question, and where to find the evidence for it. */
  public record Sighted(
      Vantage vantage,
      List<Sighting> sightings,
      long links,
      long entities,
      long groups,
      long largest,
      @Nullable Shape shape) {}

  /** The whole graph at an answer's watermark: its groups, and how far each shard's links reach. */
  public record Shape(Census census, long[] positions) {}

  /** The graph that an answer describes, and where each shard's links end in it. */
  public record Vantage(
      long watermark,
      boolean stale,
      List<String> mutes,
      LayoutId layout,
      long planVersion,
      long[] positions) {}

  /** To a stage's host; see {@link Evidence#unfold}. */
  public record Unfold(
      LayoutId layout, int stage, List<Portion> portions, int limit, boolean withSeams)
      implements Request<Unfolded> {}

  public record Unfolded(List<Portion> portions) {}

  /** To a stage's host; see {@link Evidence#path}. */
  public record Walk(LayoutId layout, int stage, int from, int to, int limit)
      implements Request<Walked> {}

  public record Walked(List<Evidence.Hop> hops) {}

  /** To a stage's host; see {@link Sets#find}. */
  public record FindSets(LayoutId layout, int stage, Census.Moment moment, Sets.Search search)
      implements Request<FoundSets> {}

  public record FoundSets(@Nullable Candidates candidates) {}

  /** To a stage's host; see {@link Sets#strangers}. */
  public record FindStrangers(LayoutId layout, int stage, Census.Moment moment, long[] labels)
      implements Request<Strangers> {}

  public record Strangers(int[] places) {}

  /** From a keeper to the host: what comes after {@code from}? */
  record Follow(LayoutId layout, int stage, Extent from) implements Request<Copied> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** From a new host to any holder: the journal that ends as {@code target}, after {@code from}. */
  record Recover(long generation, int stage, Extent from, Extent target)
      implements Request<Copied> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /**
   * Part of a journal.
   *
   * @param frames null if the journal asked for is not the one here
   * @param isCurrent they end where the host's stage stands, between two parcels
   * @param isFinal nothing will ever come after these frames, in this layout
   */
  record Copied(Journal.@Nullable Frames frames, boolean isCurrent, boolean isFinal) {}
}
