package io.ringstream.shard.scan;

import com.google.common.collect.Streams;
import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.model.HeapSize;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.predicate.Formula;
import io.ringstream.watch.IdentifiedNames;
import io.ringstream.watch.PairMask;
import io.ringstream.watch.Sighting;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The requests that questions about the stored links send to any replica of a shard. */
public final class ScanMessages {
  private static final int BOXED_LONG_BYTES = 24;

  private ScanMessages() {}

  public static int bytesOf(String name) {
    return HeapSize.of(name);
  }

  public static int bytesOf(Link link) {
    return HeapSize.of(link);
  }

  private static int bytesOf(List<String> names) {
    return names.stream().mapToInt(ScanMessages::bytesOf).sum();
  }

  /**
   * The links that a request is about: those of one shard at one watermark that pass a filter.
   *
   * @param end where the shard's links end at that watermark
   */
  public record Scope(
      int shard,
      long end,
      long watermark,
      long metadataVersion,
      @Nullable Formula where,
      boolean muted) {
    /** Only its links before that time. */
    public Scope before(long millis) {
      if (millis == Long.MAX_VALUE) {
        return this;
      }
      Formula early = new Formula.Before(millis);
      Formula both = where == null ? early : new Formula.And(List.of(early, where));
      return new Scope(shard, end, watermark, metadataVersion, both, muted);
    }
  }

  /**
   * A replica replies with what it has once it has used this much time or memory.
   *
   * @param optional the question can ask another replica or do without a reply, so a replica whose
   *     index is far behind refuses with {@code BACKPRESSURE} and does not scan
   * @param token whose share of the replica's memory the request takes
   * @param onlyShortens the question has a chain already, so see {@link ShorteningAllowance}
   */
  public record Budget(
      long millis,
      int replyBytes,
      boolean optional,
      String token,
      @Since(FeatureLevels.THIRD) boolean onlyShortens) {
    public Budget(long millis, int replyBytes, boolean optional, String token) {
      this(millis, replyBytes, optional, token, false);
    }
  }

  /** A request that reads links. Its reply may be long, so it must not hold up a heartbeat. */
  public interface Scan<R> extends RpcRequest<R> {
    Scope scope();

    Budget budget();

    /** Returns the bytes of heap that the names in the request take. */
    default long nameBytes() {
      return 0;
    }

    @Override
    default boolean bulk() {
      return true;
    }
  }

  /**
   * The first links from a position on.
   *
   * @param names if not empty, a link must have one of these at one end
   * @param others if not empty, it must have one of these at the other end
   */
  public record FindLinks(
      Scope scope, Budget budget, long from, List<String> names, List<String> others, int limit)
      implements Scan<FoundLinks> {
    @Override
    public long nameBytes() {
      return (long) bytesOf(names) + bytesOf(others);
    }
  }

  /** A reply that holds all matching links before the position {@code reached}. */
  public record FoundLinks(List<Link> links, long reached) {}

  /**
   * The neighbours of some distinct names, by the links from a position on.
   *
   * @param arrivals for each name, the search's arrival there; empty unless times must be in order
   * @param others if not empty, only these neighbours are reported
   * @param everyPair a neighbour is reported for each name that it has a link to, and not just once
   */
  public record Expand(
      Scope scope,
      Budget budget,
      long from,
      List<String> names,
      List<Long> arrivals,
      List<String> others,
      Traversal traversal,
      boolean everyPair)
      implements Scan<Expanded> {
    @Override
    public long nameBytes() {
      return (long) bytesOf(names) + bytesOf(others) + (long) BOXED_LONG_BYTES * arrivals.size();
    }
  }

  public record Expanded(List<Edge> edges, long reached) {}

  /**
   * The link at {@code position} joins a neighbour to the request's name number {@code name}. No
   * other link that was read gives a lower {@link Traversal arrival}.
   */
  public record Edge(int name, String neighbor, long position, long arrival) {}

  /** Asks for the first rows of a sorted listing whose keys come after {@link #after}. */
  public interface SortedRequest<R> extends Scan<R> {
    /** Tells apart the listings of one scope. */
    String subject();

    String after();

    int limit();

    /** When the listing began, or last had rows. */
    long waitingSinceMillis();

    /** Whether rows are wanted even before all links have been read. */
    default boolean approximate() {
      return false;
    }
  }

  /** The reply to a {@link SortedRequest}. */
  public interface SortedReply<T> {
    Progress progress();

    /** Visits each row with its key. */
    void forEachRow(BiConsumer<String, T> visitor);
  }

  /**
   * How far a sorted reply goes.
   *
   * @param finished otherwise links are still unread, and the same request again goes on with them
   * @param through the last key that the rows cover, or null if they cover all
   * @param mustWait the work could not be kept, so asking again at once would only waste more
   */
  public record Progress(boolean finished, @Nullable String through, boolean mustWait) {}

  /** Asks for an entity's neighbours. Their keys are their names. */
  public record CountNeighbors(
      Scope scope,
      Budget budget,
      String entity,
      String after,
      int limit,
      long waitingSinceMillis,
      boolean approximate)
      implements SortedRequest<CountedNeighbors> {
    @Override
    public String subject() {
      return entity;
    }
  }

  public record CountedNeighbors(List<Answer.Neighbor> neighbors, Progress progress)
      implements SortedReply<Answer.Neighbor> {
    @Override
    public void forEachRow(BiConsumer<String, Answer.Neighbor> visitor) {
      neighbors.forEach(neighbor -> visitor.accept(neighbor.entity(), neighbor));
    }
  }

  /** Asks for the links that {@link FindLinks} would find, in the order of their times. */
  public record SortLinks(
      Scope scope,
      Budget budget,
      List<String> names,
      List<String> others,
      boolean newestFirst,
      String after,
      int limit,
      long waitingSinceMillis)
      implements SortedRequest<SortedLinks> {
    /** No name has a line break. */
    @Override
    public String subject() {
      return newestFirst + "\n" + names + "\n" + others;
    }
  }

  public record SortedLinks(List<String> keys, List<Link> links, Progress progress)
      implements SortedReply<Link> {
    @Override
    public void forEachRow(BiConsumer<String, Link> visitor) {
      Streams.forEachPair(keys.stream(), links.stream(), visitor);
    }
  }

  /** The first names that match a {@link io.ringstream.model.search.NamePattern}. */
  public record FindNames(Scope scope, Budget budget, String pattern, int limit)
      implements Scan<FoundNames> {
    public static final int MAX_UNVERIFIED = 1000;
  }

  /**
   * Matching names.
   *
   * @param names each has a link in the scope
   * @param unverified each has many links, of which the first few are muted or cut
   * @param finished otherwise the time ran out
   * @param endKey the two lists have every matching name below this key, and no other. It is null
   *     if they have all.
   */
  public record FoundNames(
      List<String> names, List<String> unverified, boolean finished, byte @Nullable [] endKey) {}

  /**
   * Asks for the links from a position on that have watched names.
   *
   * @param jobsThrough the links are read as after these jobs, of which the last may still run
   * @param listIds the lists whose names are numbered through
   * @param sent some of the lists, if the node has asked for them
   * @param wanted a bit for each name that is sought, compressed with zstd
   * @param eachNeighbor a bit for each list whose names are reported with each neighbour
   * @param eachEntity a bit for each list whose patterns are reported with each entity they match
   * @param joinsSpellings sightings are to have their {@link Sighting#samePair}
   * @param atAnySite a bit for each list whose addresses match at any site
   */
  public record FindWatchedNames(
      Scope scope,
      Budget budget,
      int jobsThrough,
      long from,
      long[] listIds,
      List<IdentifiedNames> sent,
      byte[] wanted,
      long[] eachNeighbor,
      PairMask pairs,
      @Since(FeatureLevels.THIRD) long @Nullable [] eachEntity,
      @Since(FeatureLevels.THIRD) boolean joinsSpellings,
      @Since(FeatureLevels.FOURTH) long @Nullable [] atAnySite)
      implements Scan<FoundWatchedNames> {}

  /**
   * One sighting for each wanted name or pair before the position {@code reached}. Nothing is read
   * while lists are missing, which are given by their indexes.
   */
  public record FoundWatchedNames(List<Sighting> sightings, long reached, int[] missingLists) {}

  /** Asks for the links at some ascending positions. */
  public record FindLinksAt(Scope scope, Budget budget, long[] positions)
      implements Scan<FoundLinksAt> {}

  /** By their addresses, the links that are left at the first {@code read} of those positions. */
  public record FoundLinksAt(Map<Long, Link> links, int read) {}

  /** Asks for the names with the most distinct neighbours in a sample of the links. */
  public record FindHubs(Scope scope, Budget budget, int limit) implements Scan<FoundHubs> {}

  /** The reply to {@link FindHubs}. It is {@code complete} if it has every name in the scope. */
  public record FoundHubs(Map<String, Long> neighbors, boolean complete) {}

  /** Asks for the links and neighbours of some distinct names in a sample of the links. */
  public record MeasureHubs(Scope scope, Budget budget, List<String> names, int sketchSize)
      implements Scan<MeasuredHubs> {}

  /**
   * Counts for each name, in the order asked.
   *
   * @param links scaled up from the sample
   * @param sketches the values of a {@link DistinctSketch} of the neighbours in the sample
   * @param complete the sample was every link
   */
  public record MeasuredHubs(
      long[] links, List<long[]> sketches, long sampledLinks, boolean complete) {}
}
