package io.ringstream.controller.protocol;

import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.predicate.Formula;
import java.util.List;

/**
 * Asks any replica for the sources of the links that a formula is true of, muted or not, as that
 * generation sees them. It reads for a moment, from the first of those positions.
 */
public record ListSources(long generation, int shard, long from, long to, Formula formula)
    implements RpcRequest<ListSources.Sources> {
  /** What it found before {@code reached}, for which it had to read so many links. */
  public record Sources(long reached, long linksRead, List<String> names) {}
}
