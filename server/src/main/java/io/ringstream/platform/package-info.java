/**
 * What the rest of the server is built on: RPC and event loops, Raft, durable files, fair queues,
 * metrics, settings and system calls. Nothing here decides what happens to a link.
 */
package io.ringstream.platform;
