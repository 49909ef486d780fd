/**
 * Turns an analyst's question into rides round the ring, and for members and paths into visits to
 * the stages and shards that hold the evidence. It runs on the main loop of the node that was
 * asked.
 */
package io.ringstream.query.groups;
