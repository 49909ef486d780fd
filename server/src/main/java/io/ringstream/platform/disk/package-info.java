/**
 * Durable, checksummed files. Any thread may call it, on any file system.
 *
 * <p>Damage is a checked exception, because a replica can repair it. Every other failure is an
 * {@link java.io.UncheckedIOException}, on which the node stops.
 */
package io.ringstream.platform.disk;
