package io.ringstream.harness.bench;

import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Client;
import org.jspecify.annotations.Nullable;

/**
 * The cluster of a trial, and what can be done to it.
 *
 * @param local null for a cluster that someone else runs
 * @param bottleneck null unless the nodes reach each other through this process
 */
record TrialCluster(Client client, @Nullable LocalCluster local, @Nullable Bottleneck bottleneck) {}
