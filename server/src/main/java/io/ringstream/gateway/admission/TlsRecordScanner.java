package io.ringstream.gateway.admission;

import io.netty.buffer.ByteBuf;

/**
 * Follows the records of one TLS connection, without consuming any.
 *
 * <pre>
 * record = type u8 | version u16 | length u16 | that many bytes
 * </pre>
 */
final class TlsRecordScanner {
  private static final int FIRST_TYPE = 20;
  private static final int HANDSHAKE = 22;
  private static final int LAST_TYPE = 24;
  private static final int HEADER_BYTES = 5;

  private int type;
  private int headerBytes;
  private int length;
  private int bodyBytesLeft;

  /** Whether any of the connection's next bytes belong to a handshake record. */
  boolean hasHandshake(ByteBuf read) {
    boolean found = false;
    for (int at = read.readerIndex(); at < read.writerIndex(); found |= type == HANDSHAKE) {
      if (bodyBytesLeft > 0) {
        int skipped = Math.min(bodyBytesLeft, read.writerIndex() - at);
        bodyBytesLeft -= skipped;
        at += skipped;
      } else {
        readHeader(read.getUnsignedByte(at++));
      }
    }
    return found;
  }

  private void readHeader(int next) {
    if (headerBytes == 0) {
      type = next;
      if (type < FIRST_TYPE || type > LAST_TYPE) {
        return; // This is no TLS, and the handler behind will close the connection.
      }
    }
    length = (length << Byte.SIZE | next) & 0xffff;
    if (++headerBytes == HEADER_BYTES) {
      headerBytes = 0;
      bodyBytesLeft = length;
    }
  }
}
