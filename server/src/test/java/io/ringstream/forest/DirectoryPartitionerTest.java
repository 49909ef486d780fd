package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryPartitionerTest {
  /** The last rows have keys that repeat, and keys at both ends of the range. */
  @ParameterizedTest
  @CsvSource({"1,0,0", "3,1,0", "1,5000,0", "7,5000,0", "64,100,0", "5,5000,60", "3,500,20"})
  void eachPartitionGetsItsPlacesByKeyAndThenInTheirOrder(int partitions, int count, int shift) {
    var partitioning = new DirectoryPartitioner(partitions);
    long[] labels = new SplittableRandom(count).longs(2L * count).map(it -> it >> shift).toArray();

    int[][] places = partitioning.sortedPlaces(labels);

    assertThat(places.length).isEqualTo(partitions);
    for (int partition = 0; partition < partitions; partition++) {
      int wanted = partition;
      assertThat(places[partition])
          .isEqualTo(
              IntStream.range(0, count)
                  .filter(place -> partitioning.ofLabel(labels[2 * place + 1]) == wanted)
                  .boxed()
                  .sorted(
                      Comparator.comparingLong(
                          place -> DirectoryPartitioner.key(labels[2 * place + 1])))
                  .mapToInt(place -> place)
                  .toArray());
    }
  }
}
