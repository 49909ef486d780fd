package io.ringstream.harness.history;

import io.ringstream.api.Job.Kind;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A job as its client gives it. */
public record Instruction(
    Kind kind, String id, Rule rule, @Nullable Tag tag, @Nullable Long maxDropped) {

  public static Instruction cut(String id, Rule drop) {
    return new Instruction(Kind.CUT, id, drop, null, null);
  }

  public static Instruction cut(String id, Rule drop, long maxDropped) {
    return new Instruction(Kind.CUT, id, drop, null, maxDropped);
  }

  public static Instruction tagging(String id, Tag tag, Rule where) {
    return new Instruction(Kind.TAGGING, id, where, tag, null);
  }

  public static Instruction mute(String id, Rule where) {
    return new Instruction(Kind.MUTE, id, where, null, null);
  }

  /** The order that lifts this mute, to be given once the mute is done. */
  public Instruction lifting() {
    return new Instruction(Kind.UNMUTE, id, rule, null, null);
  }

  public String path() {
    return switch (kind) {
      case CUT -> "/v1/cuts/" + id;
      case TAGGING -> "/v1/taggings/" + id;
      case MUTE, UNMUTE -> "/v1/mutes/" + id;
    };
  }

  public Request request() {
    return switch (kind) {
      case CUT ->
          Request.put(
              path(),
              maxDropped == null
                  ? Map.of("drop", rule.cel())
                  : Map.of("drop", rule.cel(), "max_dropped", maxDropped));
      case TAGGING ->
          Request.put(
              path(), Map.of("tag", Objects.requireNonNull(tag).text(), "where", rule.cel()));
      case MUTE -> Request.put(path(), Map.of("where", rule.cel()));
      case UNMUTE -> Request.delete(path());
    };
  }

  @Override
  public String toString() {
    return kind + " " + id;
  }
}
