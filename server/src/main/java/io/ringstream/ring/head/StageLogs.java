package io.ringstream.ring.head;

import io.ringstream.forest.GrowingMemory;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.ring.protocol.TakeoverMessages.ResumePoint;
import io.ringstream.ring.protocol.TakeoverMessages.StageInput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The head's copy of what each stage in the ring was built from. It lies outside the heap, since it
 * lives for an era. If the logs outgrow their room the oldest is dropped, and the loss of that
 * stage then costs a ring epoch.
 *
 * <pre>
 * log = (length i32 | a {@link StageInput} as CBOR)*
 * </pre>
 */
final class StageLogs implements AutoCloseable {
  /** In place of the first stage that has a log: none has. */
  static final int NONE = Integer.MAX_VALUE;

  private static final int PAGE_BYTES = 1 << 20;

  private final TreeMap<Integer, Log> logs = new TreeMap<>();
  private int firstStage;
  private long roomBytes;

  private static final class Log {
    final GrowingMemory inputs = new GrowingMemory();
    boolean endsWithMark;
    @Nullable ResumePoint resume;
  }

  /** Some inputs, and the offset of the next. The last page has the stage's resume point. */
  record Page(List<byte[]> inputs, long end, boolean isLast, @Nullable ResumePoint resume) {}

  /** The stages from that one on must still be empty. */
  StageLogs(int firstStage) {
    this.firstStage = firstStage;
  }

  /** This stage and all later ones can be fed again. */
  int firstStage() {
    return firstStage;
  }

  void add(int stage, StageInput input, @Nullable ResumePoint resume) {
    if (stage < firstStage) {
      return;
    }
    Log log = logs.computeIfAbsent(stage, _ -> new Log());
    log.resume = resume == null ? log.resume : resume.after(log.resume);
    // Most messages have only questions, and a second snapshot point in a row changes nothing.
    if (!input.bundles().isEmpty() || input.seals() || (input.marks() && !log.endsWithMark)) {
      byte[] encoded = CborCodec.encode(input);
      log.inputs.append(ByteBuffer.allocate(Integer.BYTES).putInt(0, encoded.length));
      log.inputs.append(ByteBuffer.wrap(encoded));
      log.endsWithMark = input.marks();
      fitInto(roomBytes);
    }
  }

  Page read(int stage, long offset) {
    Log log = logs.getOrDefault(stage, new Log());
    var inputs = new ArrayList<byte[]>();
    long end = offset;
    while (end < log.inputs.size() && end - offset < PAGE_BYTES) {
      int length = log.inputs.read(end, Integer.BYTES).getInt();
      inputs.add(log.inputs.read(end + Integer.BYTES, length).array());
      end += Integer.BYTES + length;
    }
    return new Page(inputs, end, end == log.inputs.size(), log.resume);
  }

  void fitInto(long bytes) {
    roomBytes = bytes;
    while (logs.values().stream().mapToLong(log -> log.inputs.size()).sum() > bytes) {
      dropBefore(logs.firstKey() + 1);
    }
  }

  void dropBefore(int stage) {
    logs.headMap(stage).values().forEach(log -> log.inputs.close());
    logs.headMap(stage).clear();
    firstStage = Math.max(firstStage, stage);
  }

  @Override
  public void close() {
    dropBefore(NONE);
  }
}
