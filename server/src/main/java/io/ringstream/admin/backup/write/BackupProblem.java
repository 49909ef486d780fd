package io.ringstream.admin.backup.write;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.backup.store.BackupStoreException;
import io.ringstream.platform.rpc.RpcException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why a step failed, as a sentence for users, and whether another try would fail too. */
record BackupProblem(String sentence, boolean isPermanent) {
  private static final Logger LOG = LoggerFactory.getLogger(BackupProblem.class);

  static BackupProblem of(Throwable thrown) {
    return switch (RpcException.cause(thrown)) {
      case BackupStoreException it -> new BackupProblem(it.getMessage(), it.isPermanent());
      case Refusal it -> new BackupProblem(it.detail(), !it.code().isTemporary());
      case RpcException it ->
          new BackupProblem("A request failed: " + it.getMessage() + ".", false);
      case Throwable bug -> {
        LOG.error("A step of a backup failed", bug);
        yield new BackupProblem("An internal error occurred: see the node's log.", true);
      }
    };
  }

  Refusal asRefusal() {
    return isPermanent ? new Refusal(Code.CONFLICT, sentence) : Refusal.unavailable(sentence);
  }
}
