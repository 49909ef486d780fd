/**
 * All that the controller has decided and every node must know: members, the placement of replicas
 * and stages, and jobs. It is immutable plain data, and changes rarely; the watermarks are not part
 * of it.
 */
package io.ringstream.metadata;
