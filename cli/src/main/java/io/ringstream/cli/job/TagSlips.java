package io.ringstream.cli.job;

import io.ringstream.api.Job;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.util.List;
import java.util.regex.Pattern;

/** Catches the tags that were probably mistyped, and so would protect no evidence. */
record TagSlips(Ringstream cluster, Terminal terminal) {
  private static final Pattern SEPARATOR = Pattern.compile("[,;|]");

  /** A tag may hold a comma, so only a stored link can show that {@code a,b} is one tag. */
  void refuseLists(List<String> tags) {
    for (String tag : tags) {
      if (SEPARATOR.matcher(tag).find() && !isInUse(tag)) {
        throw unused(tag, "and it looks like several. Give each tag by itself.");
      }
    }
  }

  /** A script, a hold or a policy may name a tag before its first use. */
  void warnOfUnused(List<String> tags) {
    tags.forEach(tag -> LinkSelection.warnIfNoneIsKept(cluster, terminal, hasTag(tag)));
  }

  /** Taggings are read first, so that one which ends meanwhile shows in the links. */
  private boolean isInUse(String tag) {
    return cluster.taggings().list().stream()
            .filter(job -> job.state() == Job.State.QUEUED || job.state() == Job.State.RUNNING)
            .anyMatch(job -> tag.equals(job.tag()))
        || LinkSelection.matchesAnyLink(cluster, terminal, hasTag(tag));
  }

  private static String hasTag(String tag) {
    return LinkSelection.quote(tag) + " in tags";
  }

  private static Failure unused(String tag, String advice) {
    return new Failure("No stored link has the tag " + LinkSelection.quote(tag) + ", " + advice);
  }
}
