package io.ringstream.metadata;

import io.ringstream.api.PredicateText;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.StringExpr;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The links that may have other names than the author of a hold or a schedule expected. Nobody asks
 * which of them were renamed: all are kept until that hold or schedule is set again.
 *
 * @param fromMillis they were received at that time or later
 * @param senders the tokens that sent them; empty for all
 * @param causes the first few things that changed
 */
public record NameDoubt(long fromMillis, List<String> senders, List<String> causes) {
  /**
   * A batch is dated when its request arrives, by its gateway's clock, and named after that. This
   * covers the longest request, and a clock that is as far behind as one may be.
   */
  public static final Duration IN_FLIGHT = Duration.ofMinutes(5);

  private static final int MAX_SENDERS = 16;
  private static final int MAX_CAUSES = 4;

  /** That of a change at that time. {@code sender} is empty unless it concerns only one token. */
  public static NameDoubt after(long changeMillis, String sender, String cause) {
    return new NameDoubt(
        Math.max(0, changeMillis - IN_FLIGHT.toMillis()),
        sender.isEmpty() ? List.of() : List.of(sender),
        List.of(cause));
  }

  public static NameDoubt ofEveryLink(String cause) {
    return after(0, "", cause);
  }

  /**
   * Earlier levels record no changes of names. Nor does a predicate's date bound them: it may be
   * that of a restore, or from a clock that was put back since.
   */
  static @Nullable NameDoubt atLevel(
      int featureLevel, @Nullable NameDoubt recorded, String predicate) {
    return recorded == null
            && featureLevel < FeatureLevels.FOURTH
            && PredicateText.readsNames(predicate)
        ? ofEveryLink("an upgrade, which must be finalized first")
        : recorded;
  }

  /** Covers the links of both. */
  public NameDoubt and(@Nullable NameDoubt earlier) {
    if (earlier == null) {
      return this;
    }
    List<String> both = union(earlier.senders, senders).toList();
    boolean isOfAll = senders.isEmpty() || earlier.senders.isEmpty() || both.size() > MAX_SENDERS;
    return new NameDoubt(
        Math.min(fromMillis, earlier.fromMillis),
        isOfAll ? List.of() : both,
        union(earlier.causes, causes).limit(MAX_CAUSES).toList());
  }

  /** The same, once the cluster's time has been put back to that one. */
  public NameDoubt putBackTo(long nowMillis) {
    return new NameDoubt(
        Math.clamp(nowMillis - IN_FLIGHT.toMillis(), 0, fromMillis), senders, causes);
  }

  public boolean coversSender(String sender) {
    return senders.isEmpty() || senders.contains(sender);
  }

  /** True of the links in doubt. */
  public Formula links() {
    Formula since =
        fromMillis == 0
            ? new Formula.Constant(true)
            : new Formula.Not(new Formula.ReceivedBefore(from().toEpochMilli()));
    return senders.isEmpty()
        ? since
        : new Formula.And(
            List.of(
                since, new Formula.OneOf(new StringExpr.Field(StringExpr.Name.SENDER), senders)));
  }

  public String warningForHold(String id) {
    return warning("The hold " + id + " also keeps", "hold set " + id);
  }

  public String warningForPolicy(String id) {
    return warning("The policy " + id + " spares", "policy schedule " + id);
  }

  private String warning(String subject, String command) {
    return "%s every link%s%s, because it reads names, and those may have changed with %s. Add any new names to it, and confirm it by setting it again: \"ringstream %s\" with its options."
        .formatted(
            subject,
            senders.isEmpty() ? "" : " from " + String.join(", ", senders),
            fromMillis == 0 ? "" : " that was received since " + from(),
            String.join(", and with ", causes),
            command);
  }

  /** Links are dated to the second. */
  private Instant from() {
    return Instant.ofEpochMilli(fromMillis).truncatedTo(ChronoUnit.SECONDS);
  }

  private static Stream<String> union(List<String> some, List<String> more) {
    return Stream.concat(some.stream(), more.stream()).distinct();
  }
}
