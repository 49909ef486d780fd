package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The point at which a backup is made. The cluster keeps nothing for it: whoever makes the backup
 * hands this back with each request for a page.
 *
 * @param planVersion a node whose plan is older cannot know all the jobs up to the watermark
 * @param ends for each shard, the position at which its links end
 * @param mutes those in force at the watermark
 * @param holds the predicate of each hold that was in force when the backup began, by id
 * @param unfinishedTaggings those whose tags the links lack: they had not taken effect at the
 *     watermark, or had failed, and nobody had ordered them again or dismissed them
 * @param realms the name of each realm in the table
 * @param mappings the text of each stored mapping, by name
 * @param assets the list of assets, or the empty string
 * @param safeguards null if the cluster was below feature level 2
 */
public record Backup(
    long watermark,
    long planVersion,
    List<Long> ends,
    List<Mute> mutes,
    Map<String, String> holds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Tagging> unfinishedTaggings,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> realms,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> mappings,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String assets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Safeguards safeguards) {
  /** A client sends this header with {@link #FORMAT} to say that it keeps all the settings. */
  public static final String FORMAT_HEADER = "Ringstream-Backup-Format";

  public static final String FORMAT = "4";

  /** The format of the commands of 0.3.1 and 0.4.0, which serves until the upgrade is finalized. */
  public static final String EARLIER_FORMAT = "3";

  public Backup {
    // Backups made by version 0.1 lack this field.
    holds = holds == null ? Map.of() : holds;
    unfinishedTaggings = unfinishedTaggings == null ? List.of() : unfinishedTaggings;
    realms = realms == null ? Map.of() : realms;
    mappings = mappings == null ? Map.of() : mappings;
    assets = assets == null ? "" : assets;
  }

  /** {@code now} in its predicate is {@code nowMillis}. */
  public record Mute(String id, String where, long nowMillis) {}

  /** {@code now} in its predicate is {@code nowMillis}. */
  public record Tagging(String id, String tag, String where, long nowMillis) {}

  /**
   * What keeps a restored cluster from deleting links early, from letting people back in, and from
   * misreading names.
   *
   * @param learned null if the cluster was below feature level 4
   */
  public record Safeguards(
      List<Jump> clockJumps,
      List<ShutOut> shutOut,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Learned learned) {
    public static final Safeguards NONE = new Safeguards(List.of(), List.of(), null);
  }

  /**
   * What the cluster had learned from its senders and its cuts.
   *
   * @param claimedRealms the name of each realm that got it from a logon, and not from an admin
   */
  public record Learned(
      Map<String, String> claimedRealms, List<Spelling> spellings, List<String> knownTags) {}

  /** A {@code site}, a {@code realm} or a column's {@code title} that has shaped stored names. */
  public record Spelling(String sender, String kind, String value) {}

  /**
   * Links that were received before {@code afterMillis} may be {@code aheadMillis} younger than
   * their dates say.
   */
  public record Jump(long afterMillis, long toMillis, long aheadMillis) {}

  /** A person who is shut out, with the hashes of their accounts at the provider. */
  public record ShutOut(String name, List<String> accounts) {}

  /** A shard's surviving links up to the position {@code reached}, packed as nodes pack them. */
  public record Page(long reached, int links, byte[] data) {}
}
