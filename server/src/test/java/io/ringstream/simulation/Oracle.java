package io.ringstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.metadata.JobMatchCounts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the clients have been told, and what the contract makes of it. A batch's watermark may be
 * learned long after answers that include it, so answers are judged at the end of the run.
 */
final class Oracle {
  private final List<Saved> batches = new ArrayList<>();
  private final TreeMap<Long, Effect> effectsByScope = new TreeMap<>();
  private final List<Runnable> verdicts = new ArrayList<>();
  private final Map<Long, Graph> graphs = new HashMap<>();
  private final Map<Set<String>, String> groupIds = new HashMap<>();
  private final Map<String, List<Criterion>> holdsByCut = new HashMap<>();
  private final Map<String, Effect> taggingsById = new HashMap<>();
  private final RangeSet<Long> whileCutsRan = TreeRangeSet.create();
  private long highestSeen;
  private long highestCutSeen;
  private long highestAnswered = -1;
  private int anonymousInDoubt;

  private record Saved(long watermark, List<Link> links) {}

  private record Effect(Job job, Criterion criterion) {}

  /** No fresh answer to a question sent now may be below this, and no new batch may join it. */
  long highestSeen() {
    return highestSeen;
  }

  /** No answer at all may be below this. */
  long highestCutSeen() {
    return highestCutSeen;
  }

  void saw(long watermark) {
    highestSeen = Math.max(highestSeen, watermark);
  }

  void answered(long watermark) {
    saw(watermark);
    highestAnswered = Math.max(highestAnswered, watermark);
  }

  void saved(long watermark, List<Link> links) {
    saw(watermark);
    batches.add(new Saved(watermark, links));
  }

  /** A cut may heed a tagging that is cancelled afterwards. */
  void ordered(Job tagging, Criterion criterion) {
    taggingsById.put(tagging.id(), new Effect(tagging, criterion));
  }

  boolean isTagging(String id) {
    return taggingsById.containsKey(id);
  }

  void tookEffect(Job job, Criterion criterion) {
    saw(job.watermark());
    effectsByScope.put(job.scope(), new Effect(job, criterion));
    if (job.kind() == Job.Kind.CUT) {
      highestCutSeen = Math.max(highestCutSeen, job.watermark());
    }
  }

  /**
   * It cannot be sent again, so it may count once or not at all. It is one link, of its own entity.
   */
  void lostTrackOfAnonymousBatch() {
    anonymousInDoubt++;
  }

  int anonymousInDoubt() {
    return anonymousInDoubt;
  }

  void judgeLater(Runnable verdict) {
    verdicts.add(verdict);
  }

  void judge() {
    verdicts.forEach(Runnable::run);
  }

  /** The id under which those members were first seen together. */
  String idOf(Set<String> members, String seenNow) {
    return members.isEmpty() ? null : groupIds.computeIfAbsent(members, _ -> seenNow);
  }

  /** Call it before any verdict. */
  void learnHolds(Map<String, List<Criterion>> byCut) {
    holdsByCut.putAll(byCut);
    graphs.clear();
  }

  /**
   * What a job finds in its scope, among the links that earlier jobs had left when it took effect.
   */
  JobMatchCounts countsOf(Job job, Criterion criterion) {
    List<Fate> fates = foundBy(job).stream().map(fateUnder(new Effect(job, criterion))).toList();
    return new JobMatchCounts(
        fates.size() - Collections.frequency(fates, Fate.UNMATCHED),
        Collections.frequency(fates, Fate.HELD),
        0);
  }

  List<Link> foundBy(Job job) {
    return survivors(
        job.scope(),
        effectsByScope.headMap(job.scope(), false).values().stream()
            .filter(effect -> job.watermark() == null || effect.job().watermark() < job.watermark())
            .toList());
  }

  private enum Fate {
    UNMATCHED,
    HELD,
    MATCHED
  }

  /**
   * A cut must spare what the taggings that it names protect. Whatever it names, it must also spare
   * what those protect that were ordered before it took effect, and were carried out.
   */
  private Function<Link, Fate> fateUnder(Effect effect) {
    Job job = effect.job();
    List<Effect> named = job.laterTaggings().stream().map(taggingsById::get).toList();
    named.forEach(it -> assertThat(it.job().scope()).isGreaterThan(job.scope()));
    List<Effect> due =
        job.kind() != Job.Kind.CUT || job.watermark() == null
            ? List.of()
            : effectsByScope.subMap(job.scope(), job.watermark()).values().stream()
                .filter(it -> it.job().kind() == Job.Kind.TAGGING)
                .toList();
    return link -> {
      Fate fate = fateAfter(named, effect, link);
      return fate == Fate.MATCHED ? fateAfter(due, effect, link) : fate;
    };
  }

  private Fate fateAfter(List<Effect> taggings, Effect effect, Link link) {
    if (!effect.criterion().matches().test(link)) {
      return Fate.UNMATCHED;
    } else if (isHeld(effect.job(), link)) {
      return Fate.HELD;
    } else if (taggings.isEmpty()) {
      return Fate.MATCHED;
    }
    Effect next = taggings.getFirst();
    return fateAfter(
        taggings.subList(1, taggings.size()),
        effect,
        next.criterion().matches().test(link) ? tagged(link, next.job().tag()) : link);
  }

  private boolean isHeld(Job job, Link link) {
    return job.kind() == Job.Kind.CUT
        && holdsByCut.get(job.id()).stream().anyMatch(hold -> hold.matches().test(link));
  }

  /** A cut that is cancelled may have been about to take effect. */
  void cutEnded(Job cut) {
    long last = cut.state() == Job.State.DONE ? cut.watermark() - 1 : highestSeen;
    whileCutsRan.add(Range.closed(cut.scope(), Math.max(cut.scope(), last)));
  }

  /** Whether a cut had been ordered by then, and had not ended. */
  boolean isAmidACut(long watermark) {
    return whileCutsRan.contains(watermark);
  }

  boolean isWatermarkOfACut(long watermark) {
    return effectsByScope.values().stream()
        .map(Effect::job)
        .anyMatch(job -> job.kind() == Job.Kind.CUT && job.watermark() == watermark);
  }

  /** Where each job took effect. */
  List<Long> jobWatermarks() {
    return effectsByScope.values().stream()
        .map(effect -> effect.job().watermark())
        .sorted()
        .toList();
  }

  Graph at(long watermark) {
    return graphs.computeIfAbsent(watermark, this::workOut);
  }

  private Graph workOut(long watermark) {
    List<Effect> effects =
        effectsByScope.values().stream()
            .filter(effect -> effect.job().watermark() <= watermark)
            .toList();
    var mutes = new LinkedHashMap<String, Criterion>();
    for (Effect effect : effects) {
      switch (effect.job().kind()) {
        case MUTE -> mutes.put(effect.job().id(), effect.criterion());
        case UNMUTE -> mutes.remove(effect.job().id());
        case CUT, TAGGING -> {}
      }
    }
    List<Link> links = survivors(watermark, effects);
    var unmuted = new ArrayList<>(links);
    mutes.values().forEach(mute -> unmuted.removeIf(mute.matches()));
    return new Graph(links, unmuted, List.copyOf(mutes.keySet()));
  }

  private List<Link> survivors(long watermark, List<Effect> effects) {
    var all = new ArrayList<Link>();
    for (Saved batch : batches) {
      var links = new ArrayList<>(batch.watermark() <= watermark ? batch.links() : List.of());
      for (Effect effect : effects) {
        if (batch.watermark() <= effect.job().scope()) {
          apply(effect, links);
        }
      }
      all.addAll(links);
    }
    return all;
  }

  private void apply(Effect effect, List<Link> links) {
    Predicate<Link> matches = effect.criterion().matches();
    switch (effect.job().kind()) {
      case CUT -> {
        Function<Link, Fate> fate = fateUnder(effect);
        links.removeIf(link -> fate.apply(link) == Fate.MATCHED);
      }
      case TAGGING ->
          links.replaceAll(link -> matches.test(link) ? tagged(link, effect.job().tag()) : link);
      case MUTE, UNMUTE -> {}
    }
  }

  private static Link tagged(Link link, String tag) {
    List<String> tags = Stream.concat(link.tags().stream(), Stream.of(tag)).distinct().toList();
    return link.withTags(tags);
  }
}
