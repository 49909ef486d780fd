package io.ringstream.forest.pairs;

import io.ringstream.model.Label;
import java.util.List;

/**
 * What a build takes over from an earlier table of pairs. Its first step must read every link of
 * the entries that it forgets.
 *
 * @param generation the one whose base has that table, or -1 if the build starts with none
 * @param forgottenNames it forgets the entries that have one of these at either end
 * @param forgottenHours and those whose hour is less than this
 */
public record TableSource(long generation, List<Label> forgottenNames, int forgottenHours) {
  public static final TableSource NOTHING = new TableSource(-1, List.of(), 0);

  public boolean hasTable() {
    return generation >= 0;
  }
}
