/**
 * Admission control: decides which connections, TLS handshakes and requests the node has the memory
 * and the time for.
 */
package io.ringstream.gateway.admission;
