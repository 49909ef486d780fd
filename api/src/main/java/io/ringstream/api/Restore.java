package io.ringstream.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restore that the nodes run from a store. A cluster has one at most.
 *
 * @param backup its id in the store {@code from}
 * @param links how many the backup has
 * @param reason why it has failed, or what it is waiting for
 * @param complete it is done, and has left out no setting that the old cluster had in force
 * @param notes what an admin should know of the settings, in plain sentences
 */
public record Restore(
    String from,
    String backup,
    Instant takenAt,
    State state,
    Step step,
    long links,
    long linksRestored,
    @Nullable String reason,
    boolean complete,
    List<String> notes) {

  public enum State {
    RUNNING,
    DONE,
    FAILED
  }

  /** In the order in which they run. */
  public enum Step {
    /** Holds, mappings, assets, realms, mutes, policies and tokens. */
    PREPARING,
    LINKS,
    FOREST,
    /** Views, watches and the audit log. */
    FINISHING,
    FINISHED
  }

  /**
   * What an admin asks for.
   *
   * @param from {@code s3://bucket/prefix}, or {@code file:///path} for a folder that nodes share
   * @param backup its id, or null for the newest
   * @param resume go on after a failure, or with other options
   */
  public record Options(
      String from,
      @Nullable String backup,
      boolean withTokens,
      boolean withoutWebhooks,
      boolean resume) {}
}
