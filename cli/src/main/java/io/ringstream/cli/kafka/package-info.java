/**
 * {@code ringstream kafka}: takes a topic's messages to a cluster, so that each counts once.
 *
 * <p>A cluster knows a retry by its producer and sequence, so whoever takes over a partition must
 * cut the batch that was under way exactly as it was cut before. Each batch is therefore written
 * down in Kafka before it is sent, as an {@link io.ringstream.cli.kafka.BatchIntent} in the
 * metadata of the committed offset. Kafka refuses that commit to a member that has lost the
 * partition, and {@link io.ringstream.cli.kafka.OffsetCommitter} covers the one case where it does
 * not.
 *
 * <pre>
 * commit(offset 40, "sequence 7 is 40 to 95") → dead letters → send → acknowledged → commit(offset 95, …)
 * </pre>
 *
 * One thread owns the consumer and the workers. Each batch is delivered by a virtual thread.
 */
package io.ringstream.cli.kafka;
