package io.ringstream.forest.bulk;

import org.jspecify.annotations.Nullable;

/**
 * Round 0, at a home. A name that nothing pins is a <i>leaf</i>, and hooks on to the other end of
 * one of its sightings. In most graphs, most names are leaves. All other sightings become edges,
 * unless they close a cycle. Their other ends were pinned, so no other task has to know the leaves.
 */
final class SettleTask extends PartitionTask {
  private final RecordSorter sightings = collectSorted(Channel.SIGHTINGS, 3);
  private final RecordSorter pins = collectSorted(Channel.PINS, 1);
  private final WeightSender weights = new WeightSender(context, Channel.NAMES);
  private final RecordSender edges = context.newSender(Channel.EDGES);
  private final EdgeBuffer unfiltered = new EdgeBuffer();
  private @Nullable CycleFilter filter;
  private long nameCount;
  private long vertexCount;
  private long edgeCount;

  // The current name, and the vertex that stands for it from now on.
  private long low;
  private long high;
  private long vertexLow;
  private long vertexHigh;

  SettleTask(TaskContext context) {
    super(context);
  }

  @Override
  boolean advance() {
    if (weights.isFull()) {
      endSlice();
      weights.sendSome();
    } else if (nameCount > 0 && sightings.isAt(low, high)) {
      addEdge();
    } else if (sightings.hasRecord() && !pins.isBefore(sightings.get(0), sightings.get(1))) {
      addName(sightings);
    } else if (pins.hasRecord()) {
      addName(pins);
    } else {
      endSlice();
      return weights.sendSome();
    }
    return true;
  }

  @Override
  TaskSummary finish() {
    filterEdges();
    return TaskSummary.ofRound(nameCount, vertexCount, weights.sent(), edgeCount);
  }

  private void addName(RecordSorter next) {
    low = next.get(0);
    high = next.get(1);
    long link = next.get(2);
    if (pins.isAt(low, high)) {
      vertexLow = low;
      vertexHigh = high;
      vertexCount++;
      while (pins.isAt(low, high)) {
        pins.advance();
      }
    } else {
      link |= LinkEnd.LEAF;
      vertexLow = sightings.get(3);
      vertexHigh = sightings.get(4);
      sightings.advance();
    }
    weights.add(low, high, link, vertexLow, vertexHigh, 1, low, high);
    nameCount++;
  }

  private void addEdge() {
    long otherLow = sightings.get(3);
    long otherHigh = sightings.get(4);
    if ((otherLow != vertexLow || otherHigh != vertexHigh)
        && unfiltered.add(vertexLow, vertexHigh, sightings.get(2), otherLow, otherHigh)) {
      filterEdges();
    }
    sightings.advance();
  }

  private void filterEdges() {
    if (filter == null) {
      long ends = Math.min(sightings.records() / 2, pins.records() * context.spec.partitions());
      filter = new CycleFilter(context, context.spec.eighthsOfMemory(2), ends);
    }
    CycleFilter cycles = filter;
    unfiltered.drain(
        cycles.cache,
        (oneLow, oneHigh, link, otherLow, otherHigh) -> {
          if (cycles.add(oneLow, oneHigh, otherLow, otherHigh) != CycleFilter.Outcome.CYCLE) {
            edges.send(context.task, oneLow, oneHigh, link, otherLow, otherHigh);
            edgeCount++;
          }
        });
  }
}
