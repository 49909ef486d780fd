/**
 * How the parts of a cluster talk and take turns: requests between nodes, and the single-threaded
 * loops that own all state. The rest of the server sees only {@link io.ringstream.net.Peers} and
 * {@link io.ringstream.net.Loop}, so a simulation can hand in its own network and clock.
 */
package io.ringstream.net;
