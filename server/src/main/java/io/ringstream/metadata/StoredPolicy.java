package io.ringstream.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.ringstream.api.Policy;
import io.ringstream.api.PredicateText;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A policy, and who set it when.
 *
 * @param jobsBefore how many jobs had been placed by then, which no wrong clock can blur
 * @param trimsBySender false if a release before 0.3 stored it, which only a node that goes back to
 *     0.3 reads
 * @param paused it came from a backup, and nobody has set it since
 * @param doubt links that a schedule spares, because names may have changed since it was set
 */
public record StoredPolicy(
    Policy policy,
    String by,
    long sinceMillis,
    @JsonProperty("ordersBefore") int jobsBefore,
    boolean trimsBySender,
    boolean paused,
    @Since(FeatureLevels.FOURTH) @Nullable NameDoubt doubt) {
  /** Each try of aging reads all links, so it gives up if its cuts keep failing. */
  private static final int MAX_FAILURES = 4;

  /** The metadata keeps this many of a policy's latest cuts. */
  static final int REMEMBERED_CUTS = 4;

  public StoredPolicy(Policy policy, String by, long sinceMillis, int jobsBefore) {
    this(policy, by, sinceMillis, jobsBefore, true, false);
  }

  public StoredPolicy(
      Policy policy,
      String by,
      long sinceMillis,
      int jobsBefore,
      boolean trimsBySender,
      boolean paused) {
    this(policy, by, sinceMillis, jobsBefore, trimsBySender, paused, null);
  }

  public StoredPolicy with(@Nullable NameDoubt next) {
    return new StoredPolicy(policy, by, sinceMillis, jobsBefore, trimsBySender, paused, next);
  }

  /** With the doubt that it has at that feature level, whether or not that is stored. */
  public StoredPolicy atLevel(int featureLevel) {
    return policy instanceof Policy.Schedule schedule
        ? with(NameDoubt.atLevel(featureLevel, doubt, schedule.drop()))
        : this;
  }

  public boolean readsNames() {
    return policy instanceof Policy.Schedule schedule && PredicateText.readsNames(schedule.drop());
  }

  /** The author that is recorded for the cuts of that policy. */
  public static String author(String name) {
    return "policy " + name;
  }

  /**
   * The id of its next cut. No user may choose an id with a tilde. The number exceeds that of any
   * earlier id, and other jobs do not change it, so two nodes that both think they lead agree.
   */
  public String nextCutId(String name, List<JobRecord> itsCuts) {
    return name
        + "~"
        + (Math.max(jobsBefore, itsCuts.isEmpty() ? 0 : itsCuts.getLast().number()) + 1);
  }

  /** A policy that is set anew starts afresh: the old one may have failed for what it spared. */
  public int failuresInARow(List<JobRecord> itsCuts) {
    return (int)
        itsCuts.reversed().stream()
            .takeWhile(cut -> cut.state() instanceof JobRecord.Failed)
            .filter(cut -> cut.number() > jobsBefore)
            .filter(cut -> !(cut.state() instanceof JobRecord.Failed end && end.isForLackOfTags()))
            .count();
  }

  /** Nobody has agreed to what it would do in this cluster or this release, so it does nothing. */
  public boolean mustBeSetAgain() {
    return paused || (policy instanceof Policy.Aging aging && aging.lacksQuota());
  }

  public boolean hasGivenUp(List<JobRecord> itsCuts) {
    return policy instanceof Policy.Aging && failuresInARow(itsCuts) >= MAX_FAILURES;
  }
}
