package io.ringstream.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;

/**
 * The nodes assigned to a stage or a head.
 *
 * @param incarnation the run of the host's process; once that ends, so does the stage's memory
 * @param term that in which the host took over, or 0 if it has had the role from the start
 */
@JsonIgnoreProperties("keepers")
public record StageAssignment(int host, long incarnation, @Since(FeatureLevels.THIRD) long term) {
  public StageAssignment(int host, long incarnation) {
    this(host, incarnation, 0);
  }

  public StageAssignment inTerm(long next) {
    return new StageAssignment(host, incarnation, next);
  }

  /** A head numbers its messages and attempts from here, above all those of earlier heads. */
  public long firstNumber() {
    return term << Integer.SIZE;
  }

  /** The term in which the head took over that gave out this number. */
  public static long termOf(long number) {
    return number >>> Integer.SIZE;
  }
}
