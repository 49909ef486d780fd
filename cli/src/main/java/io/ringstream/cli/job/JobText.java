package io.ringstream.cli.job;

import static java.util.Objects.requireNonNullElse;

import io.ringstream.api.Job;
import io.ringstream.cli.terminal.Formatting;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Jobs, in words. */
final class JobText {
  private JobText() {}

  /** Such as "The cut week-52". */
  static String name(Job job) {
    String kind = job.kind() == Job.Kind.UNMUTE ? "lifting of" : Formatting.word(job.kind());
    return "The " + kind + " " + job.id();
  }

  static String sentence(Job job) {
    return name(job)
        + switch (job.state()) {
          case QUEUED -> " is queued.";
          case RUNNING -> " is running: " + progress(job);
          case DONE -> " took effect at watermark " + effect(job) + ".";
          case CANCELLED ->
              " was cancelled, and changed nothing."
                  + (job.reason() == null ? "" : " " + job.reason());
          case FAILED -> " failed, and changed nothing. " + requireNonNullElse(job.reason(), "");
        };
  }

  /** Whoever has mistyped a name must not believe that the evidence is now protected. */
  static Optional<String> warning(Job job) {
    return Objects.equals(job.matched(), 0L)
        ? Optional.of(
            "Warning: it matched no stored link"
                + (job.kind() == Job.Kind.TAGGING ? ", so nothing was tagged" : "")
                + ". Names have a prefix, as in host:10.1.2.3.")
        : Optional.empty();
  }

  static String progress(Job job) {
    return Formatting.bar(requireNonNullElse(job.progress(), 0.0))
        + step(job)
        + (job.secondsLeft() == null
            ? ""
            : ", " + Formatting.number(job.secondsLeft()) + " s left");
  }

  static List<List<String>> details(Job job) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("links", links(job)));
    rows.add(List.of("ordered", Formatting.time(job.orderedAt()) + " by " + job.orderedBy()));
    rows.add(List.of("scope", "watermark " + Formatting.number(job.scope())));
    if (job.maxDropped() != null) {
      rows.add(List.of("limit", Formatting.count(job.maxDropped(), "link")));
    }
    if (job.kind() == Job.Kind.CUT && job.state() == Job.State.DONE) {
      rows.add(List.of("purged", job.purged() ? "yes, from every disk" : "not yet"));
    }
    return rows;
  }

  static List<List<String>> listing(List<Job> jobs) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("ID", "STATE", "ORDERED", "BY", "LINKS"));
    for (Job job : jobs) {
      rows.add(
          List.of(
              job.id(), state(job), Formatting.time(job.orderedAt()), job.orderedBy(), links(job)));
    }
    return rows;
  }

  private static String state(Job job) {
    String state = (job.kind() == Job.Kind.UNMUTE ? "lifting " : "") + Formatting.word(job.state());
    if (job.state() == Job.State.RUNNING && job.progress() != null) {
      return state + ", " + Formatting.percent(job.progress()) + step(job);
    }
    if (job.matched() != null) {
      return state + ", matched " + Formatting.number(job.matched());
    }
    return job.kind() == Job.Kind.CUT && job.dropped() != null
        ? state + ", dropped " + Formatting.number(job.dropped())
        : state;
  }

  private static String step(Job job) {
    return job.step() == null ? "" : ", " + job.step().replace('_', ' ');
  }

  private static String links(Job job) {
    return job.predicate() + (job.tag() == null ? "" : "  -> " + job.tag());
  }

  private static String effect(Job job) {
    String watermark = Formatting.number(requireNonNullElse(job.watermark(), job.scope()));
    if (job.matched() != null) {
      return watermark + ": " + Formatting.count(job.matched(), "link") + " matched";
    }
    if (job.kind() != Job.Kind.CUT || job.dropped() == null) {
      return watermark;
    }
    return watermark
        + ": "
        + Formatting.count(job.dropped(), "link")
        + " dropped"
        + (job.kept() == null ? "" : ", about " + Formatting.number(job.kept()) + " kept")
        + (requireNonNullElse(job.held(), 0L) == 0
            ? ""
            : ", " + Formatting.number(requireNonNullElse(job.held(), 0L)) + " of them by a hold");
  }
}
