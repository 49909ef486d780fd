package io.ringstream.controller.protocol;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Policy;
import io.ringstream.api.Restore;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.ControllerMessages.Change;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The requests to the controller about a restore. Each is idempotent. */
public final class RestoreMessages {
  private RestoreMessages() {}

  public record StartRestore(StoredRestore.Request request, Author author)
      implements Change<CurrentRestore> {}

  /** Only from feature level 2 on. */
  public record ReportRestore(Restore.Report report, long nowMillis, Author author)
      implements Change<CurrentRestore> {}

  /**
   * Replaces the progress, unless the restore is no longer as {@code before}. What it brings is
   * committed with that, and so at most once.
   */
  public record AdvanceRestore(
      StoredRestore before, StoredRestore.Progress after, Restored restored)
      implements RpcRequest<CurrentRestore> {}

  /** The parts of a backup that no user's request could set as they were. */
  public record Restored(
      List<Token> tokens,
      Map<String, Policy> policies,
      List<AuditEntry> audit,
      @Since(FeatureLevels.SECOND) Backup.@Nullable Safeguards safeguards) {
    public static final Restored NOTHING = only(null);

    public static Restored only(Backup.@Nullable Safeguards safeguards) {
      return new Restored(List.of(), Map.of(), List.of(), safeguards);
    }
  }

  public record ReadRestore() implements RpcRequest<CurrentRestore> {}

  public record CurrentRestore(@Nullable StoredRestore restore) {}
}
