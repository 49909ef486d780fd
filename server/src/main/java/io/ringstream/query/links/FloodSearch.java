package io.ringstream.query.links;

import static io.ringstream.query.links.EarliestLinks.ALWAYS;
import static io.ringstream.query.links.EarliestLinks.NEVER;
import static java.util.Objects.requireNonNull;

import io.ringstream.model.LinkAddress;
import io.ringstream.query.links.EarliestLinks.Edge;
import io.ringstream.query.links.EarliestLinks.Node;
import io.ringstream.query.links.EarliestLinks.Reached;
import io.ringstream.shard.scan.ScanMessages;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out how groups grew in the links' own time, by reading outwards from one entity or two.
 *
 * <p>The links read so far give each side a <em>bound</em>: the time by which it surely meets the
 * other side, or has more members than it may hold. A side is <em>whole</em> once every entity that
 * it reaches before that time has had its links before that time read. It is then exactly the
 * start's group at every earlier time. A bound only falls, and the shards skip the links beyond it,
 * which is why a hub costs little.
 *
 * <p>Only the query loop may call. It runs once.
 */
final class FloodSearch {
  private static final int FIRST_BATCH = 16;
  private static final int MAX_BATCH = 4_096;

  /** A group that takes more requests than this is deep, and its members are asked for. */
  private static final int REQUESTS_BEFORE_HINT = 12;

  private final Source source;
  private final long maxBytes;
  private final EarliestLinks links = new EarliestLinks();
  private final List<Side> sides;
  private final CompletableFuture<FloodSearch> ended = new CompletableFuture<>();

  /** The last step of the earliest known chain from the first side's start to the second's. */
  private @Nullable Reached meeting;

  /** The earliest known link that names the first side's start, be it a self-link. */
  private @Nullable Edge firstLink;

  /** What was left when room was last made. A long chain between the sides cannot be forgotten. */
  private long keptBytes;

  private int requests;
  private int underway;

  /** The stored links of one snapshot. */
  interface Source {
    /** Gives each pair's earliest link, as {@link FrontierExpansion#run} does. */
    CompletableFuture<Boolean> expand(FrontierExpansion.Listener listener);

    /** Names that are likely to be in the group. Wrong ones cost only time. It must not fail. */
    CompletableFuture<List<String>> likelyMembers();

    boolean hasTime();
  }

  /**
   * What one entity's group is known to have been.
   *
   * @param members the start, and all that joined it before {@code until}, in that order
   * @param firstLink the earliest link that names the start, or null if none is known
   * @param until the time of the first growth that is left out; {@code NEVER} if there is none, and
   *     {@code ALWAYS} if not even the start's links could be read
   */
  record Growth(List<Reached> members, @Nullable Edge firstLink, long until) {}

  private FloodSearch(Source source, long maxBytes, int maxSize, List<String> starts) {
    this.source = source;
    this.maxBytes = maxBytes;
    this.sides = starts.stream().map(name -> new Side(links.node(name), maxSize)).toList();
  }

  static CompletableFuture<Growth> growth(
      Source source, long maxBytes, String entity, int maxSize) {
    return new FloodSearch(source, maxBytes, maxSize, List.of(entity))
        .run()
        .thenApply(FloodSearch::growthSoFar);
  }

  /**
   * The link that first joined two different entities, which are connected. It is empty if the time
   * ran out, or if both their groups were too large by then.
   */
  static CompletableFuture<Optional<Edge>> closingLink(
      Source source, long maxBytes, String a, String b) {
    return new FloodSearch(source, maxBytes, Integer.MAX_VALUE, List.of(a, b))
        .run()
        .thenApply(FloodSearch::closingLinkSoFar);
  }

  private CompletableFuture<FloodSearch> run() {
    advance();
    return ended;
  }

  private Growth growthSoFar() {
    Side side = sides.getFirst();
    long until = side.sureBefore();
    return new Growth(
        side.reached.stream().filter(it -> it.since() < until).toList(), firstLink, until);
  }

  /** Of the chain's latest links, the one nearest to a whole side leaves that side's group. */
  private Optional<Edge> closingLinkSoFar() {
    List<Edge> latest =
        chain().map(Reached::by).filter(it -> it != null && it.millis == meetsAt()).toList();
    return sides.stream()
        .filter(Side::isAnswer)
        .findFirst()
        .map(side -> side == sides.getFirst() ? latest.getLast() : latest.getFirst());
  }

  /** From the second side's start back to the first's. */
  private Stream<Reached> chain() {
    return Stream.iterate(meeting, it -> it != null, it -> requireNonNull(it).from());
  }

  private long meetsAt() {
    return meeting == null ? NEVER : meeting.since();
  }

  private boolean isFromBothEnds() {
    return sides.size() == 2;
  }

  /** Gives each idle side its next request, and ends the search if none has any. */
  private void advance() {
    settle();
    var next = new ArrayList<Reader>();
    for (Side side : sides) {
      List<Node> batch = side.isReading || !source.hasTime() ? List.of() : side.nextBatch();
      if (!batch.isEmpty() && !ended.isDone()) {
        side.isReading = true;
        next.add(new Reader(side, batch));
      }
    }
    if (underway == 0) {
      ended.complete(this);
    }
    for (Reader reader : next) {
      if (++requests == REQUESTS_BEFORE_HINT) {
        whenDone(source.likelyMembers().thenAccept(this::readAhead));
      }
      reader.start();
    }
  }

  private void readAhead(List<String> names) {
    if (!ended.isDone() && source.hasTime()) {
      List<Node> unread =
          names.stream()
              .takeWhile(_ -> links.bytesOfNodes() < maxBytes / 2)
              .map(links::node)
              .filter(node -> node.reader == null && !node.wasRead)
              .toList();
      new Reader(null, unread).start();
    }
  }

  private void whenDone(CompletableFuture<?> step) {
    step.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            ended.completeExceptionally(failure);
          }
        });
  }

  /** Works out what the links so far show, makes room for more, and ends if that is the answer. */
  private void settle() {
    if (ended.isDone()) {
      return;
    }
    links.thin();
    List<Reached> first = links.spread(sides.getFirst().start);
    if (isFromBothEnds()) {
      Side second = sides.getLast();
      meeting = first.stream().filter(it -> it.node() == second.start).findFirst().orElse(null);
      second.take(links.spread(second.start));
    }
    sides.getFirst().take(first);
    if (sides.stream().anyMatch(Side::isAnswer)) {
      ended.complete(this);
    } else if (isFull()) {
      forgetTheRest();
    }
  }

  private boolean isFull() {
    return links.bytesOfNodes() > Math.max(keptBytes, maxBytes / 2) + maxBytes / 4;
  }

  /** It also stops reading the entities that no side needs in order to be whole. */
  private void forgetTheRest() {
    var kept = new HashSet<Node>();
    var needed = new HashSet<Node>();
    chain().forEach(step -> kept.add(step.node()));
    for (Side side : sides) {
      for (Reached member : side.reached) {
        kept.add(member.node());
        if (member.since() < side.bound()) {
          needed.add(member.node());
        }
      }
    }
    for (Node node : links.nodes()) {
      if (node.reader != null && !needed.contains(node)) {
        node.reader = null;
        node.knownBefore = ALWAYS;
      }
    }
    links.keepOnly(kept);
    keptBytes = links.bytesOfNodes();
  }

  /** What is known of the group of one start. */
  private final class Side {
    final Node start;
    private final int maxSize;

    /** By this time its group has more members than it may hold. */
    private long tooLargeAt = NEVER;

    /** As many as it may hold of those that it reaches before the sides meet. */
    List<Reached> reached = List.of();

    boolean isReading;
    private int batchSize = FIRST_BATCH;

    Side(Node start, int maxSize) {
      this.start = start;
      this.maxSize = maxSize;
    }

    long bound() {
      return Math.min(tooLargeAt, meetsAt());
    }

    /** A side that is too large reads on at that very time, because the sides may meet there. */
    long readsBefore() {
      return isFromBothEnds() && tooLargeAt < meetsAt() ? tooLargeAt + 1 : bound();
    }

    void take(List<Reached> spread) {
      long room = maxBytes / 2 / sides.size();
      int count = 0;
      for (Reached next : spread) {
        room -= EarliestLinks.bytesOf(next.node());
        if (next.since() >= readsBefore()) {
          break;
        } else if (count == maxSize || (room < 0 && count > 0)) {
          tooLargeAt = next.since();
          break;
        }
        count++;
      }
      reached = List.copyOf(spread.subList(0, count));
    }

    /** Before this time, {@link #reached} is exactly the start's group. */
    long sureBefore() {
      return reached.stream().filter(this::isOpen).mapToLong(Reached::since).min().orElse(bound());
    }

    boolean isAnswer() {
      return isFromBothEnds()
          ? meeting != null && sureBefore() == meetsAt()
          : sureBefore() == bound();
    }

    /** The earliest entities that it must read, or that may lead to the other side. */
    List<Node> nextBatch() {
      List<Node> batch =
          reached.stream()
              .filter(it -> it.node().reader == null)
              .filter(it -> isOpen(it) || (isFromBothEnds() && !it.node().wasRead))
              .map(Reached::node)
              .limit(batchSize)
              .toList();
      batchSize = batch.size() < batchSize ? batchSize : Math.min(MAX_BATCH, 4 * batchSize);
      return batch;
    }

    private boolean isOpen(Reached member) {
      Node node = member.node();
      return member.since() < bound() && (node.reader != null || node.knownBefore < bound());
    }
  }

  /** Reads the links of some entities from all shards, for a side or ahead of both. */
  private final class Reader implements FrontierExpansion.Listener {
    private final @Nullable Side side;
    private final Map<String, Node> batch = new LinkedHashMap<>();

    Reader(@Nullable Side side, List<Node> nodes) {
      this.side = side;
      underway++;
      for (Node node : nodes) {
        batch.put(node.name, node);
        node.reader = this;
        node.wasRead = true;
        node.knownBefore = NEVER;
      }
    }

    void start() {
      whenDone(source.expand(this).thenAccept(this::end));
    }

    @Override
    public List<String> wanted() {
      if (4 * links.addedSinceThinning() > links.nodes().size()) {
        settle();
      }
      batch.values().removeIf(node -> node.reader != this || ended.isDone());
      return List.copyOf(batch.keySet());
    }

    @Override
    public long beforeMillis() {
      return side == null
          ? sides.stream().mapToLong(Side::readsBefore).max().orElseThrow()
          : side.readsBefore();
    }

    @Override
    public void found(String name, int shard, ScanMessages.Edge link) {
      Node node = batch.get(name);
      if (node == null || node.reader != this || ended.isDone()) {
        return;
      } else if (link.arrival() >= (side == null ? meetsAt() : side.readsBefore())) {
        return;
      }
      long address = LinkAddress.of(shard, link.position());
      var edge = new Edge(node, links.node(link.neighbor()), link.arrival(), address);
      links.add(edge);
      if (node == sides.getFirst().start && (firstLink == null || edge.millis < firstLink.millis)) {
        firstLink = edge;
      }
      if (isFull() || links.addedSinceThinning() > maxBytes / 4 / EarliestLinks.EDGE_BYTES) {
        settle();
      }
    }

    private void end(boolean isFinished) {
      long known = isFinished ? beforeMillis() : ALWAYS;
      for (Node node : batch.values()) {
        if (node.reader == this) {
          node.reader = null;
          node.knownBefore = Math.min(node.knownBefore, known);
        }
      }
      underway--;
      if (side != null) {
        side.isReading = false;
      }
      if (!ended.isDone()) {
        advance();
      }
    }
  }
}
