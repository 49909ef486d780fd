/**
 * The head of a ring. It fetches links from the shards, orders them with the questions, and tracks
 * checkpoints.
 */
package io.ringstream.ring.head;
