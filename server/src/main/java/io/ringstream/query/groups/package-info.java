/**
 * Answers questions about groups. Each becomes a lookup that passes through the ring, followed for
 * members and paths by reads from the stages and shards. It runs on the main loop of the node that
 * was asked.
 */
package io.ringstream.query.groups;
