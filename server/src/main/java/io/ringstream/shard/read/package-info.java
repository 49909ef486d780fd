/**
 * The read path of a shard replica: it applies cuts, mutes and tags to stored links, and serves
 * them to the ring, to questions, to backups and to other replicas.
 */
package io.ringstream.shard.read;
