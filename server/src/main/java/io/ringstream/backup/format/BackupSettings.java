package io.ringstream.backup.format;

import io.ringstream.api.Backup;
import io.ringstream.platform.codec.StoredFormat;
import java.util.List;

/**
 * All that a backup holds besides links.
 *
 * @param point its watermark, with the mutes, holds, realms, mappings and assets
 * @param parts the keys of the files that hold the other settings and the audit log, in order
 */
@StoredFormat
public record BackupSettings(Backup point, List<String> parts) {
  @StoredFormat
  public record Part(byte[] bytes) {}
}
