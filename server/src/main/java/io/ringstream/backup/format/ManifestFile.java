package io.ringstream.backup.format;

import org.jspecify.annotations.Nullable;

/**
 * A manifest's file. Its key tells whose backup it is and when that began, even if it is damaged.
 *
 * @param content null if it cannot be read
 * @param problem a sentence that says why, or else empty
 */
public record ManifestFile(
    String cluster, long startedMillis, @Nullable BackupManifest content, String problem) {}
