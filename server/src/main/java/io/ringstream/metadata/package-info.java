/**
 * All that the controller has decided and every node must know: members, where copies and stages
 * live, and jobs. It is immutable plain data, and changes rarely; the watermarks are not part of
 * it.
 */
package io.ringstream.metadata;
