/**
 * A node's log of who asked what. The gateway's event loop hands over entries, and one thread of
 * the log's own encodes and writes them.
 */
@NullMarked
package io.ringstream.gateway.audit;

import org.jspecify.annotations.NullMarked;
