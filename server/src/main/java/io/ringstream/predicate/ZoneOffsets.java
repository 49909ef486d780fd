package io.ringstream.predicate;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A time zone's offsets from UTC, as plain data. Each Java has its own edition of the zones, so a
 * formula carries those of the node that compiled it. All offsets are in seconds.
 *
 * @param changes when the offset changed, in seconds since 1970
 * @param offsets the one before the first change, and the one after each
 * @param yearly the changes that recur after those
 */
public record ZoneOffsets(List<Long> changes, List<Integer> offsets, List<YearlyChange> yearly) {

  /**
   * The fields of a {@link ZoneOffsetTransitionRule}.
   *
   * @param dayOfWeek from 1 for Monday, or 0 if the day of the month is exact
   * @param secondOfDay 86,400 for the end of the day
   * @param clock the name of a {@link TimeDefinition}
   */
  public record YearlyChange(
      int month,
      int dayOfMonth,
      int dayOfWeek,
      int secondOfDay,
      String clock,
      int standard,
      int before,
      int after) {
    private static final int END_OF_DAY = 86_400;

    private static YearlyChange of(ZoneOffsetTransitionRule rule) {
      return new YearlyChange(
          rule.getMonth().getValue(),
          rule.getDayOfMonthIndicator(),
          rule.getDayOfWeek() == null ? 0 : rule.getDayOfWeek().getValue(),
          rule.isMidnightEndOfDay() ? END_OF_DAY : rule.getLocalTime().toSecondOfDay(),
          rule.getTimeDefinition().name(),
          rule.getStandardOffset().getTotalSeconds(),
          rule.getOffsetBefore().getTotalSeconds(),
          rule.getOffsetAfter().getTotalSeconds());
    }

    private ZoneOffsetTransitionRule toRule() {
      return ZoneOffsetTransitionRule.of(
          Month.of(month),
          dayOfMonth,
          dayOfWeek == 0 ? null : DayOfWeek.of(dayOfWeek),
          LocalTime.ofSecondOfDay(secondOfDay % END_OF_DAY),
          secondOfDay == END_OF_DAY,
          TimeDefinition.valueOf(clock),
          ZoneOffset.ofTotalSeconds(standard),
          ZoneOffset.ofTotalSeconds(before),
          ZoneOffset.ofTotalSeconds(after));
    }
  }

  public static ZoneOffsets of(ZoneRules rules) {
    List<ZoneOffsetTransition> all = rules.getTransitions();
    ZoneOffset first =
        all.isEmpty() ? rules.getOffset(Instant.EPOCH) : all.getFirst().getOffsetBefore();
    return new ZoneOffsets(
        all.stream().map(ZoneOffsetTransition::toEpochSecond).toList(),
        Stream.concat(Stream.of(first), all.stream().map(ZoneOffsetTransition::getOffsetAfter))
            .map(ZoneOffset::getTotalSeconds)
            .toList(),
        rules.getTransitionRules().stream().map(YearlyChange::of).toList());
  }

  /** Rules that give these offsets. They do not say which part of an offset is summer time. */
  public ZoneRules toRules() {
    var transitions = new ArrayList<ZoneOffsetTransition>();
    for (int i = 0; i < changes.size(); i++) {
      transitions.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(changes.get(i), 0, offset(i)), offset(i), offset(i + 1)));
    }
    return ZoneRules.of(
        offset(0),
        offset(0),
        List.of(),
        transitions,
        yearly.stream().map(YearlyChange::toRule).toList());
  }

  private ZoneOffset offset(int index) {
    return ZoneOffset.ofTotalSeconds(offsets.get(index));
  }
}
