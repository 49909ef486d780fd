package io.ringstream.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How often each thing happened that the simulation exists to bring about. */
final class EventCounts {
  /** The ordinary seeds set no watches on groups, and do not ask when groups grew. */
  private static final List<Event> OF_GROUPS_OVER_TIME =
      List.of(
          Event.GROUP_ALERT,
          Event.GROUP_WATCH_AT_SWITCH,
          Event.GROUP_WATCH_PASSED,
          Event.CLOSING_LINK,
          Event.GROWTH_IN_A_HISTORY);

  private final long[] counts = new long[Event.values().length];

  enum Event {
    CRASH,
    CRASH_IN_PURGE,
    POWER_LOSS,
    PAUSE,
    LONG_ABSENCE,
    WIPE,
    ROLL_BACK,
    DAMAGED_FILE,
    DAMAGED_INDEX,
    DAMAGED_JOURNAL,
    DAMAGED_FOREST_FILE,
    FULL_DISK,
    PARTITION,
    CONNECTION_LOST,
    RELAY,
    SLOWDOWN,
    SLOW_LEADER_REPLACED,
    LOG_STOPPED,
    LOST_FOR_GOOD,
    RESTART_AFTER_LOSS,
    POWER_CUT_AFTER_LOSS,
    ROLL_BACK_DURING_ABSENCE,
    ROLL_BACK_OF_CONTROLLER,
    NODE_DRAINED,
    ELECTION,
    APPEND_TO_DEPOSED_LEADER,
    FAILED_APPEND_COMMITTED,
    FAILED_APPEND_DROPPED,
    SNAPSHOT_JUMP,
    MEMBERS_CHANGED,
    NEW_EPOCH,
    COPY_DISCARDED,
    SEGMENT_BORROWED,
    INDEX_COPIED,
    SEAL,
    BUILD_STEP,
    BUILD_ROUND_STEP,
    BASE_HANDED_OVER,
    GENERATION_STARTED,
    NEW_RING_EPOCH,
    ERA_FED_AGAIN,
    NEW_TERM,
    STAGE_TAKEN_OVER,
    HEAD_TAKEN_OVER,
    ROUND_THROUGH_HUBS,
    ROUND_OVER_GRID,
    ROLL_CALLED,
    ROUND_REPEATED,
    LETTER_OF_ABANDONED_ATTEMPT,
    HELD_LOOKUP,
    GROWTHS_SUMMED,
    HOME_OPENED,
    HOME_SWITCHED,
    JOINED_COPY_SERVES,
    ERA_RUNS_COMPARED,
    EXPORT_FETCHED,
    STAGE_RETIRED,
    REPLICA_REPAIRED,
    DEEP_LOOKUP,
    PATH_ON_DISK,
    RETIRED_FILE_LOST,
    FOREST_REPLACED,
    BATCH_SAVED,
    BATCH_IN_FRAGMENTS,
    BATCH_REPEATED,
    FRESH_ANSWER,
    STALE_ANSWER,
    LATER_PAGE,
    LATER_PAGE_OF_LINKS,
    LONG_PATH,
    SHORTEST_PATH,
    CLOSING_LINK,
    GROWTH_IN_A_HISTORY,
    ALERT_RAISED,
    ALERT_RAISED_AGAIN,
    MATCH_ENDED_BY_JOB,
    MATCH_BEFORE_REMOVAL,
    GROUP_ALERT,
    GROUP_WATCH_AT_SWITCH,
    GROUP_WATCH_PASSED,
    MERGE_IN_A_STEP,
    CUT_DONE,
    HISTORY_COPIED,
    LINKS_HELD,
    CUT_CANCELLED_BY_HOLD,
    CUT_OVER_ITS_LIMIT,
    CUT_BY_POLICY,
    CUT_CANCELLED_WITH_POLICY,
    JOB_ENDED_WITH_TAGGING,
    LATE_CHANGE_REFUSED,
    JOB_FAILED,
    JOB_CANCELLED,
    TAGGING_DONE,
    TAGGING_PASSED,
    JOBS_TOOK_EFFECT_TOGETHER,
    MUTE_DONE,
    MUTE_LIFTED,
    SMALL_JOB_FORGETS_NAMES,
    SMALL_JOB_FORGETS_HOURS,
    SMALL_JOB_STRUCK_WHILE_ORIENTING,
    SMALL_JOB_STRUCK_WHILE_WEIGHING,
    SMALL_JOB_STRUCK_WHILE_SETTLING,
    SMALL_JOB_STRUCK_WHILE_SCATTERING,
    SMALL_JOB_STRUCK_WHILE_WRITING,
    VIEW_ANSWER,
    VIEW_REFRESHED,
    VIEW_STEP_JUDGED,
    VIEW_REFRESH_REFUSED,
    VIEW_SPARED,
    VIEW_SWITCHED_WITH_JOB
  }

  void count(Event event) {
    counts[event.ordinal()]++;
  }

  long of(Event event) {
    return counts[event.ordinal()];
  }

  void add(EventCounts other) {
    Arrays.setAll(counts, event -> counts[event] + other.counts[event]);
  }

  boolean hasAnyOf(List<Event> events) {
    return events.stream().anyMatch(event -> counts[event.ordinal()] > 0);
  }

  /** Only some seeds have views, so their events are asked for apart. */
  List<Event> neverSeenOfViews() {
    return Stream.of(Event.values())
        .filter(event -> event != Event.VIEW_REFRESH_REFUSED) // Too rare for a hundred seeds.
        .filter(event -> isOfViews(event) && counts[event.ordinal()] == 0)
        .toList();
  }

  private static boolean isOfViews(Event event) {
    return event.name().startsWith("VIEW_");
  }

  /** So are those of the seeds with small jobs. */
  List<Event> neverSeenOfSmallJobs() {
    return Stream.of(Event.values())
        .filter(event -> isOfSmallJobs(event) && counts[event.ordinal()] == 0)
        .toList();
  }

  private static boolean isOfSmallJobs(Event event) {
    return event.name().startsWith("SMALL_JOB_");
  }

  List<Event> neverSeen() {
    return Stream.of(Event.values())
        .filter(event -> !isOfViews(event) && !isOfSmallJobs(event))
        .filter(event -> !OF_GROUPS_OVER_TIME.contains(event))
        .filter(event -> counts[event.ordinal()] == 0)
        .toList();
  }

  @Override
  public String toString() {
    return Stream.of(Event.values())
        .map(
            event ->
                "%,12d %s"
                    .formatted(
                        counts[event.ordinal()],
                        event.name().toLowerCase(Locale.ROOT).replace('_', ' ')))
        .collect(Collectors.joining("\n"));
  }
}
