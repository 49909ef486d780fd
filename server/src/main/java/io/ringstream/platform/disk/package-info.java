/**
 * Files that outlast a power loss and tell when they are damaged. Any thread may call it, on any
 * file system.
 *
 * <p>Damage is a checked exception, because a copy can repair it. Every other failure is an {@link
 * java.io.UncheckedIOException}, on which the node stops.
 */
package io.ringstream.platform.disk;
