/**
 * Starting and stopping nodes on this machine. Nothing stays behind to watch them: all that is
 * known about a cluster is in its folder, and commands take turns through a lock on a file there.
 */
package io.ringstream.cli.local;
