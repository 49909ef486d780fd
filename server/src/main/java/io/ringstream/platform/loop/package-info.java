/** A node's single-threaded event loops, and RPC whose handlers and replies run on one of them. */
package io.ringstream.platform.loop;
