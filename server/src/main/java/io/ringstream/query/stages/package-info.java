/**
 * Reads a forest that consists of stages. Each question becomes a lookup that passes through the
 * ring, followed for members and paths by reads from the stages and shards. It runs on the main
 * loop of the node that was asked.
 */
package io.ringstream.query.stages;
