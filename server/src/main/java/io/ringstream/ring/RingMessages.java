package io.ringstream.ring;

import io.ringstream.api.Freshness;
import io.ringstream.directory.DirectoryMessages.LookedUp;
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
   * To the stage after those in {@code tallies}. A parcel visits every stage from its first on.
   *
   * @param sequence its number among all parcels of the layout
   * @param opens it is the first parcel that the receiving stage gets in this layout
   * @param sightings those of all its questions, which come after all its links
   * @param wantsCensus one of its questions is about the shape of the graph
   */
  record Parcel(
      LayoutId layout,
      long planVersion,
      long sequence,
      int firstStage,
      boolean opens,
      List<byte[]> bundles,
      @PackedSightings List<Sighting> sightings,
      boolean wantsCensus,
      List<Tally> tallies)
      implements Request<Done> {
    @Override
    public boolean bulk() {
      return true;
    }

    int nextStage() {
      return firstStage + tallies.size();
    }

    /** What is left of it after a sealed stage. */
    Parcel after(List<byte[]> left, List<Sighting> relabelled, List<Tally> passed) {
      return new Parcel(
          layout, planVersion, sequence, firstStage, opens, left, relabelled, wantsCensus, passed);
    }

    Parcel sentUnder(long version, boolean isFirst) {
      return new Parcel(
          layout, version, sequence, firstStage, isFirst, bundles, sightings, wantsCensus, tallies);
    }
  }

  /** From the builder to the head: the parcel has been round. */
  record Returned(
      LayoutId layout,
      long sequence,
      @PackedSightings List<Sighting> sightings,
      Census.@Nullable Moment moment,
      List<Tally> tallies)
      implements Request<Done> {}

  /** From the last stage to the head: the parcel has passed it, and waits for the next to open. */
  record Waiting(LayoutId layout, long sequence, List<Tally> tallies) implements Request<Done> {}

  /** To the serving head: where are these entities, at one watermark? */
  public record Ask(
      @PackedSightings List<Sighting> sightings,
      boolean wantsShape,
      Freshness freshness,
      long patienceMillis)
      implements Request<Sighted> {}

  /** The answer to any question, and where to find the evidence for it. */
  public record Sighted(
      Vantage vantage,
      @PackedSightings List<Sighting> sightings,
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

  /** A stage, which is read from a replica's disk if it is retired, and else from its host. */
  public record StageRef(LayoutId layout, int index, boolean retired) {}

  /** See {@link Evidence#unfold}. */
  public record Unfold(StageRef stage, List<Part> runs, boolean withSeams)
      implements Request<Unfolded> {
    /** A run, and how many of its members are wanted. */
    public record Part(Portion.Run run, long limit) {}
  }

  public record Unfolded(List<List<Portion>> runs) {}

  /** See {@link Evidence#path}. */
  public record Walk(StageRef stage, int from, int to, int limit) implements Request<Walked> {}

  public record Walked(List<Evidence.Hop> hops) {}

  /** See {@link Sets#find}. Without a moment, it asks about a sealed stage. */
  public record FindSets(StageRef stage, Census.@Nullable Moment moment, Sets.Search search)
      implements Request<FoundSets> {}

  /** There are no candidates if the stage can no longer look back to the moment. */
  public record FoundSets(@Nullable Candidates candidates) {}

  /** Asks a stage in memory what the directory will say once the stage is retired. */
  public record LookUpInStage(StageRef stage, long[] labels) implements Request<LookedUp> {}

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
