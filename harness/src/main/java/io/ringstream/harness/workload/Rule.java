package io.ringstream.harness.workload;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.time.Instant;

/** A predicate said twice: in CEL for the cluster, and in Java for the oracle. */
public record Rule(String cel, Test test) {

  /** {@code tags} are those that the link has by then, taggings included. */
  public interface Test {
    boolean matches(Batch batch, int row, int tags);
  }

  /** A cut of this always builds the forest again from all stored links. */
  public static Rule ofNoLink() {
    return new Rule("false", (_, _, _) -> false);
  }

  public static Rule before(Instant limit) {
    long millis = limit.toEpochMilli();
    return new Rule(
        "time < timestamp(\"" + limit + "\")", (batch, row, _) -> batch.millis()[row] < millis);
  }

  /** The weekly cut: all from before that day, except what belongs to the incident. */
  public static Rule oldAndInnocent(int day) {
    return before(Workload.day(day)).and(tagged(Tag.INCIDENT).negate());
  }

  public static Rule tagged(Tag tag) {
    return new Rule(quoted(tag.text()) + " in tags", (_, _, tags) -> (tags & tag.bit()) != 0);
  }

  public static Rule unheld() {
    return tagged(Tag.LEGAL_HOLD).negate();
  }

  public static Rule seenBy(int sensor) {
    return new Rule(
        "sensor == " + quoted(Batch.sensorName(sensor)),
        (batch, row, _) -> batch.sensor()[row] == sensor);
  }

  public static Rule touches(Workload workload, int entity) {
    String name = quoted(workload.name(entity));
    return new Rule(
        "src == " + name + " || dst == " + name,
        (batch, row, _) -> batch.src()[row] == entity || batch.dst()[row] == entity);
  }

  /** A predicate on names, which lets a cut skip no segment. */
  public static Rule endsAt(Workload workload, Naming naming) {
    return new Rule(
        "dst.startsWith(" + quoted(naming.prefix()) + ")",
        (batch, row, _) -> workload.naming(batch.dst()[row]).prefix().startsWith(naming.prefix()));
  }

  public Rule and(Rule other) {
    return new Rule(
        "(" + cel + ") && (" + other.cel + ")",
        (batch, row, tags) ->
            test.matches(batch, row, tags) && other.test.matches(batch, row, tags));
  }

  public Rule or(Rule other) {
    return new Rule(
        "(" + cel + ") || (" + other.cel + ")",
        (batch, row, tags) ->
            test.matches(batch, row, tags) || other.test.matches(batch, row, tags));
  }

  public Rule negate() {
    return new Rule("!(" + cel + ")", (batch, row, tags) -> !test.matches(batch, row, tags));
  }

  @Override
  public String toString() {
    return cel;
  }

  private static String quoted(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}
