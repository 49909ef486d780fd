/**
 * The places that nodes write backups to: S3-compatible storage, or a folder that they share. Every
 * call blocks, so it needs a thread that nothing else waits for.
 */
package io.ringstream.backup.store;
