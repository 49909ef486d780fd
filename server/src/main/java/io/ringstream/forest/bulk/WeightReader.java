package io.ringstream.forest.bulk;

import io.ringstream.model.Label;

/** Reads sorted {@link Channel#WEIGHTS}, one vertex at a time. */
final class WeightReader {
  final RecordSorter sorted;

  // Of the vertex that was read last.
  final TicketList tickets = new TicketList();
  long count;
  long smallestLow;
  long smallestHigh;

  WeightReader(RecordSorter sorted) {
    this.sorted = sorted;
  }

  /** Adds up the records of the sorter's current vertex. */
  void readVertex() {
    long low = sorted.get(0);
    long high = sorted.get(1);
    tickets.clear();
    for (count = 0; sorted.isAt(low, high); sorted.advance()) {
      if (count == 0 || Label.isSmaller(sorted.get(5), sorted.get(4), smallestHigh, smallestLow)) {
        smallestLow = sorted.get(4);
        smallestHigh = sorted.get(5);
      }
      tickets.add(sorted.get(2));
      count += sorted.get(3);
    }
  }
}
