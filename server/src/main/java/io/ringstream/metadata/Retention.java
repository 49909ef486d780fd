package io.ringstream.metadata;

import com.google.common.collect.Maps;
import io.ringstream.api.PredicateText;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What decides which links are kept, and which are cut without an order.
 *
 * @param holds by id
 * @param knownTags those that cuts may spare though no link has them: declared, or seen before
 */
public record Retention(
    Map<String, StoredHold> holds, Map<String, StoredPolicy> policies, List<String> knownTags) {

  /** With the doubts that apply at that feature level, whether or not they are stored. */
  public Retention atLevel(int featureLevel) {
    return map(hold -> hold.atLevel(featureLevel), policy -> policy.atLevel(featureLevel));
  }

  /** Changes the doubt of each hold and schedule that reads names. */
  public Retention withDoubts(UnaryOperator<@Nullable NameDoubt> change) {
    return map(
        hold ->
            PredicateText.readsNames(hold.keep()) ? hold.with(change.apply(hold.doubt())) : hold,
        policy -> policy.readsNames() ? policy.with(change.apply(policy.doubt())) : policy);
  }

  /** Whether some hold or schedule reads names, and has no doubt about that sender's. */
  public boolean trustsNamesFrom(String sender) {
    Predicate<@Nullable NameDoubt> trusts = doubt -> doubt == null || !doubt.coversSender(sender);
    return holds.values().stream()
            .anyMatch(it -> trusts.test(it.doubt()) && PredicateText.readsNames(it.keep()))
        || policies.values().stream().anyMatch(it -> trusts.test(it.doubt()) && it.readsNames());
  }

  public Stream<NameDoubt> doubts() {
    return Stream.concat(
        holds.values().stream().flatMap(it -> Stream.ofNullable(it.doubt())),
        policies.values().stream().flatMap(it -> Stream.ofNullable(it.doubt())));
  }

  private Retention map(UnaryOperator<StoredHold> ofHold, UnaryOperator<StoredPolicy> ofPolicy) {
    return new Retention(
        new TreeMap<>(Maps.transformValues(holds, ofHold::apply)),
        new TreeMap<>(Maps.transformValues(policies, ofPolicy::apply)),
        knownTags);
  }
}
