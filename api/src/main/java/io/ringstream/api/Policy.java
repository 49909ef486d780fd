package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A standing order, which the cluster turns into cuts or backups by itself. There are none by
 * default.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Policy.Schedule.class, name = "schedule"),
  @JsonSubTypes.Type(value = Policy.Aging.class, name = "aging"),
  @JsonSubTypes.Type(value = Policy.Backup.class, name = "backup")
})
public sealed interface Policy {
  /** Orders the cut {@code drop} once in every period, first one period after it is set. */
  record Schedule(String drop, long everySeconds) implements Policy {}

  /**
   * Has the nodes write a backup to the store {@code to}, at once and then once in every period.
   * After each success it deletes all its backups there but the newest {@code keep}.
   *
   * @param at a time of day in UTC, such as 02:00, at which a period begins
   */
  record Backup(
      String to,
      long everySeconds,
      int keep,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String at)
      implements Policy {

    /** A time at which a period begins, for a policy that was set at that time. */
    public long originMillis(long setMillis) {
      return at == null
          ? setMillis
          : Instant.ofEpochMilli(setMillis)
              .atOffset(ZoneOffset.UTC)
              .with(LocalTime.parse(at))
              .toInstant()
              .toEpochMilli();
    }
  }

  /**
   * When a disk is fuller than {@code threshold} (0 to 1), drops the oldest links of the largest
   * senders, so that about the share {@code keep} of all links is left. Links with any of {@code
   * exceptTags} stay.
   *
   * @param minAgeSeconds the retention: a link stays until both its {@code time} and its {@code
   *     received} are this old. With 0, a link of any age may go.
   */
  record Aging(double threshold, double keep, List<String> exceptTags, Long minAgeSeconds)
      implements Policy {
    /** What the policies that version 0.1 stored, which had no retention, are shown with. */
    private static final long UNSTATED_MIN_AGE_SECONDS = 7 * 24 * 60 * 60;

    public Aging {
      minAgeSeconds = Objects.requireNonNullElse(minAgeSeconds, UNSTATED_MIN_AGE_SECONDS);
    }
  }
}
