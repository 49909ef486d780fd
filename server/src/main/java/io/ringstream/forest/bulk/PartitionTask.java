package io.ringstream.forest.bulk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ObjectArrays;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.concurrent.Future.State;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The shape of every task but the first step's. Its inputs go whole to their collectors, usually
 * sorters. The last input may instead be <i>streamed</i>: read record by record, beside the others.
 */
abstract class PartitionTask implements BuildTask {
  static final int RECORDS_PER_SLICE = 8192;

  final TaskContext context;

  private final EnumMap<Channel, ObjIntConsumer<long[]>> collectors = new EnumMap<>(Channel.class);
  private RecordSorter[] sorters = {};
  private long[] block = {};
  private int streamWidth;
  private int streamAt;
  private int streamEnd;
  private int prefetchedEnd;
  private boolean inputEnded;
  private int advancesLeft;
  private @Nullable TaskSummary summary;

  PartitionTask(TaskContext context) {
    this.context = context;
  }

  /**
   * Does the work of about one record, or returns false if none is left. It is called only if there
   * is a streamed record, or the input has ended.
   */
  abstract boolean advance();

  /** Reads ahead what the streamed records from {@code from} up to {@code to} will need. */
  void prefetch(long[] records, int from, int to) {}

  TaskSummary finish() {
    return TaskSummary.NONE;
  }

  final void collect(Channel channel, ObjIntConsumer<long[]> collector) {
    collectors.put(channel, collector);
  }

  /** Sorts the channel by vertex, in that many eighths of the task's memory. */
  final RecordSorter collectSorted(Channel channel, double eighths) {
    return collectSorted(channel, 2, eighths);
  }

  /** The same by that many first words. */
  final RecordSorter collectSorted(Channel channel, int keyWords, double eighths) {
    return collectSorted(channel, context.newVertexSorter(channel, keyWords, eighths));
  }

  final RecordSorter collectSorted(Channel channel, RecordSorter sorter) {
    collect(channel, sorter::add);
    sorters = ObjectArrays.concat(sorters, sorter);
    return sorter;
  }

  final Replies collectReplies(Channel channel, int ticketsPerBatch) {
    var replies = new Replies(context, channel, ticketsPerBatch);
    collect(channel, replies::add);
    return replies;
  }

  final boolean hasStreamed() {
    return streamAt < streamEnd;
  }

  /** A word of the current streamed record. */
  final long streamed(int word) {
    return block[streamAt + word];
  }

  final void advanceStream() {
    streamAt += streamWidth;
  }

  /** For an advance that took long. */
  final void endSlice() {
    advancesLeft = 0;
  }

  /** For an advance that did the work of that many records. */
  final void spend(int records) {
    advancesLeft -= records;
  }

  @Override
  public final State work() {
    for (advancesLeft = RECORDS_PER_SLICE; summary == null; advancesLeft--) {
      if (!hasStreamed() && !inputEnded) {
        return State.NEEDS_INPUT;
      }
      if (advancesLeft <= 0 || !prepareSorters()) {
        return State.WORKING;
      }
      if (streamAt == prefetchedEnd && hasStreamed()) {
        prefetchedEnd =
            Math.min(streamEnd, streamAt + TaskContext.RECORDS_PER_PREFETCH * streamWidth);
        prefetch(block, streamAt, prefetchedEnd);
      }
      if (!advance()) {
        summary = finish();
        context.flush();
      }
    }
    return State.DONE;
  }

  @Override
  public final void accept(Channel channel, ByteBuffer bytes) {
    int length = bytes.remaining() / Long.BYTES;
    if (block.length < length) {
      block = new long[length];
    }
    bytes.slice().order(RecordSender.BYTE_ORDER).asLongBuffer().get(block, 0, length);
    ObjIntConsumer<long[]> collector = collectors.get(channel);
    if (collector != null) {
      collector.accept(block, length);
    } else {
      streamWidth = channel.width;
      streamAt = 0;
      prefetchedEnd = 0;
      streamEnd = length;
    }
  }

  @Override
  public final void endInput() {
    inputEnded = true;
  }

  @Override
  public final TaskSummary summary() {
    return requireNonNull(summary);
  }

  @Override
  public final void close() {
    context.close();
  }

  private boolean prepareSorters() {
    for (RecordSorter sorter : sorters) {
      if (!sorter.prepare()) {
        return false;
      }
    }
    return true;
  }
}
