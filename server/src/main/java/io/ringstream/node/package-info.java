/** Wires a node together. Only {@link io.ringstream.node.Main} knows real sockets and threads. */
package io.ringstream.node;
