package io.ringstream.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes assigned to a stage or a head.
 *
 * @param incarnation the run of the host's process; once that ends, so does the stage's memory
 * @param followers the other nodes that replicate its journal
 */
public record StageAssignment(
    int host, long incarnation, @JsonProperty("keepers") List<Integer> followers) {

  public List<Integer> holders() {
    return Stream.concat(Stream.of(host), followers.stream()).toList();
  }
}
