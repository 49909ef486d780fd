/**
 * Migrates a cluster of 0.1, 0.2.0 or 0.2.1 in place, once. Only this package knows what the jobs
 * of those releases meant.
 *
 * <p>{@link io.ringstream.migration.ClusterMigration} runs in the active controller's rounds, on
 * the main loop. It takes over the jobs and holds, waits for the replicas, and has the groups built
 * again. {@link io.ringstream.migration.LocalMigrations} runs on every node's maintenance loop.
 * Each replica finishes the old purges, compares its links with the other replicas until all agree,
 * and then marks its store. Every step can be repeated, so a replica starts over after a crash.
 */
package io.ringstream.migration;
