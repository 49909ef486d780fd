/**
 * Requests between nodes, over TCP. The rest of the server sees only {@link
 * io.ringstream.platform.rpc.Rpc}, so a simulation can supply its own network.
 */
package io.ringstream.platform.rpc;
