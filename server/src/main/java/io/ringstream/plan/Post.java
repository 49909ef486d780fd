package io.ringstream.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where a stage or a head lives.
 *
 * @param incarnation the run of the host's process; once that ends, so does the stage's memory
 * @param keepers the other nodes that copy its journal
 */
public record Post(int host, long incarnation, List<Integer> keepers) {

  public List<Integer> holders() {
    return Stream.concat(Stream.of(host), keepers.stream()).toList();
  }
}
