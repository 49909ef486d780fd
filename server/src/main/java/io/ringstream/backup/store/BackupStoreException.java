package io.ringstream.backup.store;

/** A failure of a store, or of a file in it. Its message is for users, and has no secret. */
public final class BackupStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isPermanent;

  private BackupStoreException(String message, boolean isPermanent) {
    super(message);
    this.isPermanent = isPermanent;
  }

  /** Somebody must change something first, such as a credential. */
  public static BackupStoreException permanent(String message) {
    return new BackupStoreException(message, true);
  }

  /** A later try may succeed. */
  public static BackupStoreException temporary(String message) {
    return new BackupStoreException(message, false);
  }

  public boolean isPermanent() {
    return isPermanent;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
