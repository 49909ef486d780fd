/**
 * Gives the benchmark's workloads to embedded Neo4j, for comparison. It is built only with the
 * profile {@code neo4j}, by {@code bin/bench-neo4j}. The main thread directs a pool of writers.
 */
package io.ringstream.neo4j;
