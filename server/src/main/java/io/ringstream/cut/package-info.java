/**
 * Where cuts and other orders come from: an analyst's request, or a standing policy; and the holds
 * that limit them. Control's {@code OrderSteward} sees them through, and the shards' {@code Rules}
 * apply them. Policies are checked on the main loop, and predicates compiled on the scan loop.
 */
package io.ringstream.cut;
