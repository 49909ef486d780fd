/** Benchmarks, each a main class that prints what it measured. */
package io.ringstream.harness.bench;
