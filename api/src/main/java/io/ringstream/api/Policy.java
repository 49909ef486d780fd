package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A standing order, which the cluster turns into cuts by itself. There are none by default. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Policy.Schedule.class, name = "schedule"),
  @JsonSubTypes.Type(value = Policy.Aging.class, name = "aging")
})
public sealed interface Policy {
  /** Orders the cut {@code drop} once in every period, first one period after it is set. */
  record Schedule(String drop, long everySeconds) implements Policy {}

  /**
   * When the forest or a disk is fuller than {@code threshold} (0 to 1), drops the oldest links so
   * that about the share {@code keep} is left. Links with any of {@code exceptTags} stay.
   */
  record Aging(double threshold, double keep, List<String> exceptTags) implements Policy {}
}
