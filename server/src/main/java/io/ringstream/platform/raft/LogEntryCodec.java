package io.ringstream.platform.raft;

import java.nio.ByteBuffer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * Encodes the entries of a Raft log.
 *
 * <pre>
 * 'D' | the state machine's bytes
 * 'N' | nonce i64             ends the rejoin phase of the member that chose the nonce
 * 'F' | zeros                 overfills a log file, since Ratis deletes only full ones
 * 'E'                         every member takes a snapshot, and erases its log up to here
 * </pre>
 */
final class LogEntryCodec {
  static final byte DATA = 'D';
  static final byte NONCE = 'N';
  static final byte FILLER = 'F';
  static final byte ERASE = 'E';

  private LogEntryCodec() {}

  static ByteString data(byte[] bytes) {
    return wrap(ByteBuffer.allocate(1 + bytes.length).put(DATA).put(bytes));
  }

  static ByteString nonce(long nonce) {
    return wrap(ByteBuffer.allocate(1 + Long.BYTES).put(NONCE).putLong(nonce));
  }

  static ByteString filler() {
    return wrap(ByteBuffer.allocate(RatisSettings.LOG_FILE_BYTES + 1).put(FILLER));
  }

  static ByteString erase() {
    return wrap(ByteBuffer.allocate(1).put(ERASE));
  }

  static byte kindOf(ByteString entry) {
    return entry.byteAt(0);
  }

  static byte[] dataOf(ByteString entry) {
    return entry.substring(1).toByteArray();
  }

  static long nonceOf(ByteString entry) {
    return ByteBuffer.wrap(dataOf(entry)).getLong();
  }

  private static ByteString wrap(ByteBuffer buffer) {
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }
}
