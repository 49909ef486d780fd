/**
 * Plays sensors, analysts and operators against a cluster, and writes down all that happens. It
 * judges nothing. Each client is a virtual thread; a test directs them from its own thread through
 * {@link io.ringstream.harness.recorder.Recorder}, and may harm the cluster meanwhile.
 */
package io.ringstream.harness.recorder;
