/** The files of the backups that nodes write. {@code BackupRepository} draws their layout. */
package io.ringstream.backup.format;
