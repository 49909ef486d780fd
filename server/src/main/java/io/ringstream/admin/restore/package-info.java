/**
 * Restores a backup. {@code RestoreRunner} leads that from beside the active controller, and each
 * node's {@code PageLoader} moves pages from the store to the shards. Both block, on threads that
 * exist only during a restore. The command line shares {@code SettingsRestore}, for the backups
 * that it keeps in a folder of its own.
 */
package io.ringstream.admin.restore;
