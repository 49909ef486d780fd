package io.ringstream.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.VarintBuffer;
import io.ringstream.forest.WindowBundleBuilder;
import io.ringstream.home.HomeMessages.TakenGrowths;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrowthSumsTest {
  private final GrowthSums sums = new GrowthSums();

  @Test
  void theGrowthsOfOneSetBecomeOneWithTheSmallestOfAllNames() {
    sums.add(offer(new VarintBuffer(), 50, 0, 30, 101, 102).toArray());
    sums.add(offer(new VarintBuffer(), 50, 7, 20, 203).toArray());

    List<TakenGrowths> replies = sums.replies(new LabelLookupResults(1), 1);

    var expected = new WindowBundleBuilder();
    expected.growth(expected.set(50, 50, 7, 50, 50), 20, 20, new long[] {101, 102, 203}, 0, 3);
    assertThat(replies).allMatch(reply -> BitSet.valueOf(reply.offers()).get(0));
    assertThat(replies.getFirst().bundle()).isEmpty();
    assertThat(replies.getLast().blocks()).isEqualTo(2);
    assertThat(replies.getLast().bundle()).isEqualTo(expected.finish());
  }

  @Test
  void theGrowthOfASetThatHasBeenJoinedStaysWithItsWindow() {
    sums.add(offer(offer(new VarintBuffer(), 50, 7, 30, 101), 60, 9, 40, 102).toArray());
    var found = new LabelLookupResults(2);
    byte[] firstWasJoined = ByteBuffer.allocate(28).putLong(12, 10).putLong(20, 10).array();
    found.merge(firstWasJoined, new int[] {0}, StageLookupRange.newestBefore(1));

    TakenGrowths reply = sums.replies(found, 0).getFirst();

    var expected = new WindowBundleBuilder();
    expected.growth(expected.set(60, 60, 9, 60, 60), 40, 40, new long[] {102}, 0, 1);
    assertThat(BitSet.valueOf(reply.offers()).stream()).containsExactly(1);
    assertThat(reply.bundle()).isEqualTo(expected.finish());
  }

  private static VarintBuffer offer(
      VarintBuffer out, long label, long pieceSize, long smallest, long... addresses) {
    out.putLong(label).putLong(label).put(pieceSize).put(2L * addresses.length + 1);
    out.putLong(smallest).putLong(smallest);
    for (long address : addresses) {
      out.putAddress(address);
    }
    return out;
  }
}
