/**
 * Benchmarks, each with a {@code main}. {@link io.ringstream.harness.bench.Bench}, which is {@code
 * bin/bench}, runs a workload against a cluster at a fixed rate, judges the history, and prints
 * what clients experienced and what it cost. One thread directs each trial.
 */
package io.ringstream.harness.bench;
