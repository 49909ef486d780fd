/**
 * What clients sent and got back, and when. The recorder writes it from many threads; the oracle
 * and the figures read it afterwards. All times are {@link System#nanoTime} of one process.
 */
package io.ringstream.harness.history;
