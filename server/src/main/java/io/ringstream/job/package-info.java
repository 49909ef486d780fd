/**
 * Cuts, mutes, taggings, holds and policies, on the node that was asked. It checks each request and
 * submits it to the controller, where {@code controller.job.JobScheduler} runs it. The shards apply
 * it with {@code shard.read.ReadFilter}, and purge with {@code shard.ReplicaMaintenance}.
 */
package io.ringstream.job;
