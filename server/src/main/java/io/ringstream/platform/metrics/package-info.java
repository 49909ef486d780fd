/**
 * A node's Prometheus metrics. Counters move once a request, never once a link, and all else is
 * worked out from the status when someone asks. Any thread may call.
 */
package io.ringstream.platform.metrics;
