package io.ringstream.controller.rename;

import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.PredicateText;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.Renaming;
import io.ringstream.model.search.AnyRealm;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.predicate.eval.NameTests;
import io.ringstream.watch.FollowedNames;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The predicate of a hold, a policy, a view or a mute, which is tested on links yet to come. */
record StandingPredicate(String kind, String id, String text, long setMillis) {
  private static final String HOLD = "hold";
  private static final String POLICY = "policy";
  private static final String MUTE = "mute";
  private static final int NAMES_SHOWN = 3;

  /** The holds and schedules that read a name. */
  static List<StandingPredicate> keepingLinksIn(ClusterMetadata metadata) {
    var all = new ArrayList<StandingPredicate>();
    metadata
        .retention()
        .holds()
        .forEach((id, it) -> all.add(ofHold(id, it.keep(), it.sinceMillis())));
    metadata
        .retention()
        .policies()
        .forEach(
            (id, it) -> {
              if (it.policy() instanceof Policy.Schedule schedule) {
                all.add(ofPolicy(id, schedule.drop(), it.sinceMillis()));
              }
            });
    all.removeIf(it -> !it.readsNames());
    return all;
  }

  /** The views and mutes that read a name. */
  static List<StandingPredicate> shapingGroupsIn(ClusterMetadata metadata) {
    var all = new ArrayList<StandingPredicate>();
    metadata
        .forests()
        .views()
        .forEach(
            (id, it) -> all.add(new StandingPredicate("view", id, it.where(), it.createdMillis())));
    Stream.concat(
            metadata.mutes(metadata.jobs().ended()).stream(),
            metadata.jobs().all().stream()
                .filter(job -> job.kind() == Job.Kind.MUTE && !job.hasEnded()))
        .map(JobRecord::spec)
        .forEach(
            it -> all.add(new StandingPredicate(MUTE, it.id(), it.predicate(), it.atMillis())));
    all.removeIf(it -> !it.readsNames());
    return all;
  }

  static StandingPredicate ofHold(String id, String keep, long setMillis) {
    return new StandingPredicate(HOLD, id, keep, setMillis);
  }

  static StandingPredicate ofPolicy(String id, String drop, long setMillis) {
    return new StandingPredicate(POLICY, id, drop, setMillis);
  }

  boolean isHold() {
    return kind.equals(HOLD);
  }

  boolean sparesNames() {
    return new NameTests(outline()).areNegated();
  }

  boolean isTraceable() {
    return new NameTests(outline()).areTraceable();
  }

  boolean readsNames() {
    return PredicateText.readsNames(text);
  }

  /**
   * For each predicate that singles out a name and treats its new name otherwise, the words that
   * say so. A mute cannot be changed, so another mute may have the new name.
   *
   * @param examples gives the names on which a prefix or a regular expression is to be tried
   */
  static List<String> misses(
      List<StandingPredicate> all, Renaming renaming, Function<String, Stream<String>> examples) {
    if (renaming.isEmpty()) {
      return List.of();
    }
    List<Formula> formulas = all.stream().map(StandingPredicate::outline).toList();
    var mutes =
        new NameTests(
            new Formula.Or(
                IntStream.range(0, all.size())
                    .filter(i -> all.get(i).kind().equals(MUTE))
                    .mapToObj(formulas::get)
                    .toList()));
    var misses = new ArrayList<String>();
    for (int i = 0; i < all.size(); i++) {
      StandingPredicate predicate = all.get(i);
      var tests = new NameTests(formulas.get(i));
      List<String> tried =
          Stream.concat(tests.wholeNames().stream(), tests.fragments().stream().flatMap(examples))
              .distinct()
              .toList();
      // A hold that has an address at one site may still be meant for the next.
      List<String> placed =
          predicate.isHold() || predicate.kind().equals(POLICY) ? List.of() : tests.wholeNames();
      SortedMap<String, List<String>> renamed = renaming.newNames(picked(tests, tried), placed);
      missed(tests, predicate.kind().equals(MUTE) ? mutes : tests, renamed)
          .ifPresent(names -> misses.add("the " + predicate.kind() + " " + predicate.id() + names));
    }
    return misses;
  }

  /** Such as {@code (host:10.0.0.7 becomes host:db1)}, after a space. */
  static String shown(List<Map.Entry<String, String>> renamed) {
    List<String> first =
        renamed.stream()
            .limit(NAMES_SHOWN)
            .map(pair -> pair.getKey() + " becomes " + pair.getValue())
            .toList();
    return " (" + String.join(", ", first) + (renamed.size() > NAMES_SHOWN ? ", and more)" : ")");
  }

  private static List<String> picked(NameTests tests, List<String> names) {
    List<BitSet> outcomes = tests.outcomes(names);
    return IntStream.range(0, names.size())
        .filter(i -> tests.mayEscape(outcomes.get(i)))
        .mapToObj(names::get)
        .toList();
  }

  private static Optional<String> missed(
      NameTests own, NameTests together, Map<String, List<String>> renamed) {
    List<Map.Entry<String, String>> escaping =
        where(own, FollowedNames.pairsIn(renamed), own::escapes);
    List<Map.Entry<String, String>> missed =
        where(together, escaping, (old, next) -> !together.treatsAlike(old, next));
    return missed.isEmpty() ? Optional.empty() : Optional.of(shown(missed));
  }

  private static List<Map.Entry<String, String>> where(
      NameTests tests,
      List<Map.Entry<String, String>> pairs,
      BiPredicate<BitSet, BitSet> condition) {
    List<BitSet> old = tests.outcomes(pairs.stream().map(Map.Entry::getKey).toList());
    List<BitSet> next = tests.outcomes(pairs.stream().map(it -> example(it.getValue())).toList());
    return IntStream.range(0, pairs.size())
        .filter(i -> condition.test(old.get(i), next.get(i)))
        .mapToObj(pairs::get)
        .toList();
  }

  /** To a predicate, a star is only a character. */
  private static String example(String name) {
    return AnyRealm.isPattern(name) ? name.substring(0, name.length() - 1) + "any.machine" : name;
  }

  /** A hold that fails keeps every link, and a policy that fails drops none, whatever its names. */
  private Formula outline() {
    try {
      return PredicateCompiler.outline(text, Instant.ofEpochMilli(setMillis));
    } catch (Refusal _) {
      return new Formula.Constant(false);
    }
  }
}
