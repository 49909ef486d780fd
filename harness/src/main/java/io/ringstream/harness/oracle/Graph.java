package io.ringstream.harness.oracle;

import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The true graph, moving forward through the watermarks. Whenever a job takes effect, it starts
 * again from the first batch. All cores make batches and set aside the links that would change no
 * group; one thread joins the rest.
 */
final class Graph {
  private static final int LINKS_PER_STEP = 1 << 20;

  private final Workload workload;
  private final Acks acks;
  private final int[] batches;
  private final List<Effect> effects;
  private final Evidence evidence;
  private final Groups groups;
  private final Rule.@Nullable Test view;
  private final Set<Link> citedLinks = new HashSet<>();
  private final Set<Link> citedWithoutTags = new HashSet<>();
  private final long[] droppedBy;
  private @Nullable StoredLinks stored;
  private long storedThrough;
  private Rules rules;
  private long effectsInForce;
  private int batchesTaken;
  private long links;

  /** What one batch adds. {@code ends} holds pairs of entities that may be news. */
  private record Gain(
      int[] ends,
      int[] mutedEnds,
      int links,
      long[] droppedBy,
      List<Link> cited,
      List<Link> citedWithoutTags) {}

  /**
   * {@code view} selects the links of a view, to which no mute applies. It is null for the whole
   * graph.
   */
  Graph(
      Workload workload,
      Acks acks,
      List<Effect> effects,
      Evidence evidence,
      Rule.@Nullable Test view) {
    this.view = view;
    this.workload = workload;
    this.acks = acks;
    this.batches = acks.batchesByWatermark();
    this.effects =
        effects.stream().filter(effect -> view == null || !effect.is(Job.Kind.MUTE)).toList();
    this.evidence = evidence;
    this.groups = new Groups(workload.entities());
    this.droppedBy = new long[this.effects.size()];
    this.rules = new Rules(this.effects, Long.MIN_VALUE);
  }

  /** Also keeps every link, up to that watermark. Call it before the graph advances. */
  void storeLinksThrough(long watermark) {
    stored = new StoredLinks(workload.entities());
    storedThrough = watermark;
  }

  Optional<StoredLinks> storedLinks() {
    return Optional.ofNullable(stored);
  }

  void advanceTo(long watermark) {
    stored = watermark > storedThrough ? null : stored;
    long inForce = effects.stream().filter(effect -> effect.watermark() <= watermark).count();
    if (inForce != effectsInForce) {
      effectsInForce = inForce;
      startAgain(watermark);
    }
    int end = batchesTaken;
    while (end < batches.length && acks.watermark(batches[end]) <= watermark) {
      end++;
    }
    while (batchesTaken < end) {
      int next = Math.min(end, batchesTaken + LINKS_PER_STEP / workload.linksPerBatch());
      Arrays.stream(batches, batchesTaken, next)
          .parallel()
          .mapToObj(this::gain)
          .toList()
          .forEach(this::add);
      for (int i = batchesTaken; i < next && stored != null; i++) {
        store(batches[i], stored);
      }
      batchesTaken = next;
    }
  }

  Groups groups() {
    return groups;
  }

  /** Muted ones included. */
  long links() {
    return links;
  }

  List<String> mutes() {
    return rules.muteIds();
  }

  /** Whether a link that a path has cited is part of the graph, with exactly these tags. */
  boolean has(Link cited) {
    return citedLinks.contains(Evidence.withSortedTags(cited));
  }

  /** Whether a link that an alert has cited is stored, muted or not, and whatever its tags. */
  boolean stores(Link cited) {
    return citedWithoutTags.contains(Evidence.withSortedTags(cited.withTags(List.of())));
  }

  long droppedBy(Effect cut) {
    return droppedBy[effects.indexOf(cut)];
  }

  private void startAgain(long watermark) {
    rules = new Rules(effects, watermark);
    groups.clear();
    storedLinks().ifPresent(StoredLinks::clear);
    citedLinks.clear();
    citedWithoutTags.clear();
    Arrays.fill(droppedBy, 0);
    batchesTaken = 0;
    links = 0;
  }

  private Gain gain(int index) {
    Batch batch = workload.batch(index);
    int[] ends = new int[2 * batch.size()];
    int endsUsed = 0;
    IntStream.Builder mutedEnds = IntStream.builder();
    long[] dropped = new long[effects.size()];
    var cited = new ArrayList<Link>();
    var withoutTags = new ArrayList<Link>();
    int kept = 0;
    for (int row = 0; row < batch.size(); row++) {
      int tags = rules.tags(batch, row, acks.watermark(index), dropped);
      if (!includes(batch, row, tags)) {
        continue;
      }
      kept++;
      boolean mayBeCited = evidence.mayBeCited(batch, row);
      if (mayBeCited) {
        withoutTags.add(evidence.link(batch, row, 0));
      }
      if (rules.isMuted(batch, row, tags)) {
        mutedEnds.add(batch.src()[row]).add(batch.dst()[row]);
        continue;
      }
      if (mayBeCited) {
        cited.add(evidence.link(batch, row, tags));
      }
      if (!groups.connected(batch.src()[row], batch.dst()[row])) {
        ends[endsUsed++] = batch.src()[row];
        ends[endsUsed++] = batch.dst()[row];
      }
    }

    return new Gain(
        Arrays.copyOf(ends, endsUsed),
        mutedEnds.build().toArray(),
        kept,
        dropped,
        cited,
        withoutTags);
  }

  private boolean includes(Batch batch, int row, int tags) {
    return tags != Rules.DROPPED && (view == null || view.matches(batch, row, tags));
  }

  private void store(int index, StoredLinks into) {
    Batch batch = workload.batch(index);
    long[] dropped = new long[effects.size()];
    for (int row = 0; row < batch.size(); row++) {
      int tags = rules.tags(batch, row, acks.watermark(index), dropped);
      if (includes(batch, row, tags)) {
        into.add(batch, row, tags, rules.isMuted(batch, row, tags));
      }
    }
  }

  private void add(Gain gain) {
    for (int i = 0; i < gain.ends().length; i += 2) {
      groups.join(gain.ends()[i], gain.ends()[i + 1]);
    }
    Arrays.stream(gain.mutedEnds()).forEach(groups::noteInMutedLink);
    links += gain.links();
    Arrays.setAll(droppedBy, i -> droppedBy[i] + gain.droppedBy()[i]);
    citedLinks.addAll(gain.cited());
    citedWithoutTags.addAll(gain.citedWithoutTags());
  }
}
