package io.ringstream.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;

/**
 * The nodes assigned to a stage or a head.
 *
 * @param incarnation the run of the host's process; once that ends, so does the stage's memory
 */
@JsonIgnoreProperties("keepers")
public record StageAssignment(int host, long incarnation) {}
