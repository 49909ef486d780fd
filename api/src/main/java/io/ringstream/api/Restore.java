package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restore. A cluster has one at most.
 *
 * @param from the store that the nodes read, or empty if a client sends the backup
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
    List<String> notes,
    boolean withoutWebhooks) {

  /** The audit log's entry for the beginning of a restore. */
  public static final String AUDIT_ACTION = "restore.begun";

  /** The note of a restore that has stopped for an admin to choose. */
  public static final String STOPPED_AT_HOLD =
      "The restore has stopped at a hold that differs from the backup's.";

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
   * How far a client has got that sends a backup itself.
   *
   * @param links how many the backup has
   * @param step the one that begins now. The nodes go from {@code FOREST} to the next by
   *     themselves.
   * @param complete with {@code FINISHED}, whether no setting was left out
   * @param safeguards with {@code LINKS}, those of the backup
   * @param stoppedAtHold with {@code PREPARING}, an admin has been shown a hold that differs
   */
  public record Report(
      String backup,
      long links,
      Step step,
      boolean complete,
      boolean withoutWebhooks,
      @JsonInclude(JsonInclude.Include.NON_NULL) Backup.@Nullable Safeguards safeguards,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean stoppedAtHold) {}

  /**
   * What an admin asks for.
   *
   * @param from {@code s3://bucket/prefix}, or {@code file:///path} for a folder that nodes share
   * @param backup its id, or null for the newest
   * @param withoutWebhooks a resumed restore keeps this once it is set
   * @param resume go on after a failure, or with other options
   */
  public record Options(
      String from,
      @Nullable String backup,
      boolean withTokens,
      boolean withoutWebhooks,
      boolean resume) {}
}
