/**
 * All that control has decided and every node must know: members, where copies and stages live, and
 * orders. It is immutable plain data, and changes rarely; the watermarks are not part of it.
 */
package io.ringstream.plan;
