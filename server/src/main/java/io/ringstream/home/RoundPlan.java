package io.ringstream.home;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the head has planned for the windows of one row. Every node on a letter's way learns from it
 * how many windows to await, and where the letters go next.
 *
 * @param windows all of the round
 * @param countsClaims whether every home hears of the claims, and so learns when the round ends
 * @param sumsGrowths whether windows offer their small growths to the homes of their sets
 * @param hubs null if the letters go over the grid
 */
public record RoundPlan(
    int windows,
    int rowWindows,
    @Since(FeatureLevels.THIRD) boolean countsClaims,
    @Since(FeatureLevels.THIRD) boolean sumsGrowths,
    @Nullable Hubs hubs) {
  /**
   * The two stops between a row's windows and the homes.
   *
   * @param sending gathers the letters of this row
   * @param receiving each gathers the letters of all rows for some homes
   * @param firstHomes for each of those hubs, the first of its homes; in rising order
   */
  public record Hubs(int sending, int[] receiving, int[] firstHomes) {
    int receivingFor(int home) {
      int place = Arrays.binarySearch(firstHomes, home);
      return receiving[place >= 0 ? place : ~place - 1];
    }
  }
}
