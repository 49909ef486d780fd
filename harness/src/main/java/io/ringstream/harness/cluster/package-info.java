/**
 * Clusters of real processes on this machine, started through {@code bin/ringstream local}, harmed
 * by signals, and measured through Linux's {@code /proc}. Any thread may call.
 */
package io.ringstream.harness.cluster;
