/** The messages of the ring, and what its head and its stages share to send them. */
package io.ringstream.ring.protocol;
