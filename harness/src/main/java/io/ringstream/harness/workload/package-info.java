/**
 * Made-up traffic. A batch follows from a seed and its index alone, so the oracle makes it again
 * instead of remembering it. All is immutable or local to one call, and knows no clock or socket.
 */
package io.ringstream.harness.workload;
