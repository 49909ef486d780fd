package io.ringstream.node;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Files;
import io.ringstream.admin.UnsentRefusals;
import io.ringstream.controller.client.AlertBlockFiles;
import io.ringstream.controller.client.Witness;
import io.ringstream.metadata.AuditMark;
import io.ringstream.metadata.ClusterId;
import io.ringstream.platform.config.FoundingPermit;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.raft.RaftLogVerifier;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.MigratedMark;
import io.ringstream.shard.store.TermHistory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Every kind of file in a data folder. One with a reader is small and stands alone, and both {@code
 * check} and {@link SmallFileScrubber} verify it by that reader.
 */
public enum StoredFile {
  IDENTITY(
      "identity",
      DataFolderIdentity::read,
      "If you are sure that the folder is this node's, delete that file and start the node."),
  CLUSTER_ID(ClusterId.FILE, ClusterId::read),
  WITNESS(Witness.FILE, Witness::read),
  LAST_TIME(LastTimeFile.NAME, LastTimeFile::read),
  AUDIT_MARK(AuditMark.FILE, AuditMark::read),
  UNSENT_REFUSALS(UnsentRefusals.FILE, UnsentRefusals::read),
  PURGE_MARK(
      "shard-\\d+/purged(-files)?",
      file -> ChecksummedFile.read(file, ShardStateMachine.PURGED_MAGIC),
      "Start the node: it goes through its cuts again."),
  TERMS("shard-\\d+/links/" + TermHistory.FILE, TermHistory::read),
  MIGRATED_MARK("shard-\\d+/links/" + MigratedMark.FILE, MigratedMark::read),
  COPY_MARK("control/log/[^/]+/copied", RaftLogVerifier::checkCopyMark),

  ALERT_BLOCK(
      AlertBlockFiles.FOLDER + "/\\p{XDigit}{16}",
      AlertBlockFiles::read,
      "Delete that file and start the node: it copies it from another node."),

  // These are judged together with others: by DataFolderChecker, and by their owners' scrubs.
  PLAN("plan"),
  HISTORY("history/(orders|audit)/(index-)?\\d+"),
  LOG(
      "(control|shard-\\d+)/log/[^/]+/(current/(log_.+|raft-meta(\\.conf)?)|sm/snapshot\\..+|synced)"),
  SEGMENT("shard-\\d+/links/[\\d-]+\\.(segment|side)"),
  INDEX("shard-\\d+/(index|pairs|late-pairs)/[^/]+\\.index"),
  PRODUCERS("shard-\\d+/producers/[^/]+"),
  FOREST("forest/\\d+/\\d+/[^/]+"),

  /** Only their owners' scrubs read these. A start writes them again, or cuts off what is torn. */
  GROWING("shard-\\d+/links/open(-side)?|stages/[\\d-]+\\.journal"),
  /** Whoever reads one verifies it. It is written again if it is damaged. */
  SUMMARY("shard-\\d+/links/[\\d-]+\\.summary"),
  /** A task that finds one of these damaged is repeated. */
  SCRATCH(
      "(build|homes|stages/[\\d-]+\\.export)/.+|.+/log/[^/]+/(tmp/.+|current/(rewritten|.+\\.checked))|.+\\.tmp(-?[^/]*/.+)?"),
  KNOWN_TO_BE_DAMAGED("(control|shard-\\d+)/aside/.+|.+\\.damaged"),
  FOR_THE_OPERATOR("(shard-\\d+/)?upgrade-report/.+|" + FoundingPermit.FILE),
  WITHOUT_DATA(
      TrustedDisk.CODE_FILE
          + "|lock|probe|disk-ballast|.+/log/[^/]+/(in_use\\.lock|reached--?\\d+)");

  private final Pattern path;

  @SuppressWarnings("ImmutableEnumChecker") // No reader has state.
  private final @Nullable Reader reader;

  private final String remedy;

  private interface Reader {
    void read(Path file) throws IOException;
  }

  StoredFile(String path) {
    this(path, null, "");
  }

  StoredFile(String path, Reader reader) {
    this(path, reader, "Start the node: it repairs that.");
  }

  StoredFile(String path, @Nullable Reader reader, String remedy) {
    this.path = Pattern.compile(path);
    this.reader = reader;
    this.remedy = remedy;
  }

  /** Empty if no node writes such a file. */
  public static Optional<StoredFile> of(Path data, Path file) {
    String name = data.relativize(file).toString();
    return Arrays.stream(values()).filter(kind -> kind.path.matcher(name).matches()).findFirst();
  }

  /** The files that have a reader. Others may come and go meanwhile. */
  public static Map<Path, StoredFile> smallOnesIn(Path data) {
    var found = new TreeMap<Path, StoredFile>();
    for (File file : Files.fileTraverser().breadthFirst(data.toFile())) {
      of(data, file.toPath())
          .filter(kind -> kind.reader != null)
          .ifPresent(kind -> found.put(file.toPath(), kind));
    }
    return found;
  }

  public void verify(Path file) throws IOException {
    requireNonNull(reader).read(file);
  }

  public String remedy() {
    return remedy;
  }
}
