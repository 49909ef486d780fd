/**
 * Writes backups to stores, and deletes them. {@code BackupCoordinator} runs beside the active
 * controller, and gives each shard to the {@code BackupWorker} of one replica. Both wait for the
 * store, so each has a loop of its own, which starts when it is first needed.
 */
package io.ringstream.admin.backup.write;
