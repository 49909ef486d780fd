package io.ringstream.platform.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One message on a connection between nodes. Each of its loads goes before it, laid out alike.
 *
 * <pre>
 * kind u8 | call i64 | name length u8 | body length i32 | name | body | CRC32C of name and body
 * </pre>
 *
 * @param name the type of a request, and otherwise empty
 */
record Frame(Kind kind, long call, String name, EncodedMessage message) {
  static final int HEADER_BYTES = 14;
  static final int MAX_BODY_BYTES = 16 << 20;
  static final Frame PING = new Frame(Kind.PING, 0, "", new byte[0]);
  static final Frame PONG = new Frame(Kind.PONG, 0, "", new byte[0]);

  /** Copying such a body costs less than a buffer of three parts does. */
  private static final int MAX_COPIED_BYTES = 4096;

  enum Kind {
    HELLO('H'),
    LOAD('L'),
    REQUEST('Q'),
    REPLY('R'),
    FAILURE('F'),
    /** The caller has given that call up, so its reply need not be sent. */
    CANCEL('C'),
    PING('I'),
    PONG('O');

    private final byte code;

    Kind(char code) {
      this.code = (byte) code;
    }

    static Kind of(byte code) {
      for (Kind kind : values()) {
        if (kind.code == code) {
          return kind;
        }
      }
      throw new IllegalArgumentException("unknown kind of frame");
    }
  }

  Frame(Kind kind, long call, String name, byte[] body) {
    this(kind, call, name, EncodedMessage.of(body));
  }

  byte[] body() {
    return message.record();
  }

  ByteBuffer[] encode() {
    var parts = new ArrayList<ByteBuffer>();
    for (byte[] load : message.loads()) {
      new Frame(Kind.LOAD, call, "", load).encodeAlone(parts);
    }
    encodeAlone(parts);
    return parts.toArray(ByteBuffer[]::new);
  }

  private void encodeAlone(List<ByteBuffer> parts) {
    byte[] body = body();
    byte[] nameBytes = name.getBytes(UTF_8);
    int checksum = checksum(nameBytes, body);
    boolean isCopied = body.length <= MAX_COPIED_BYTES;
    var head =
        ByteBuffer.allocate(
            HEADER_BYTES + nameBytes.length + (isCopied ? body.length + Integer.BYTES : 0));
    head.put(kind.code)
        .putLong(call)
        .put((byte) nameBytes.length)
        .putInt(body.length)
        .put(nameBytes);
    if (isCopied) {
      parts.add(head.put(body).putInt(checksum).flip());
    } else {
      parts.add(head.flip());
      parts.add(ByteBuffer.wrap(body));
      parts.add(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).flip());
    }
  }

  private static int checksum(byte[] name, byte[] body) {
    var crc = new CRC32C();
    crc.update(name);
    crc.update(body);
    return (int) crc.getValue();
  }

  /** Gathers frames on the heap from bytes as they come. Throws on anything that is not one. */
  static final class Reader {
    private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    private final ByteBuffer trailer = ByteBuffer.allocate(Integer.BYTES);
    private ByteBuffer name = ByteBuffer.allocate(0);
    private ByteBuffer body = ByteBuffer.allocate(0);
    private final List<byte[]> loads = new ArrayList<>();
    private int loadedBytes;
    private int maxBodyBytes = 1024;

    /** Until the other side has introduced itself, it cannot make us set memory aside. */
    void allowLargeFrames() {
      maxBodyBytes = MAX_BODY_BYTES;
    }

    /** The next frame, or null once {@code in} is used up. */
    @Nullable Frame read(ByteBuffer in) {
      Frame frame = readAlone(in);
      for (; frame != null && frame.kind() == Kind.LOAD; frame = readAlone(in)) {
        loads.add(frame.body());
        loadedBytes += HEADER_BYTES + frame.body().length;
      }
      if (frame == null || loads.isEmpty()) {
        return frame;
      }
      var message = new EncodedMessage(frame.body(), List.copyOf(loads));
      loads.clear();
      loadedBytes = 0;
      return new Frame(frame.kind(), frame.call(), frame.name(), message);
    }

    private @Nullable Frame readAlone(ByteBuffer in) {
      if (header.hasRemaining()) {
        if (!fill(header, in)) {
          return null;
        }
        int bodyBytes = header.getInt(10);
        if (bodyBytes < 0 || bodyBytes > maxBodyBytes - loadedBytes) {
          throw new IllegalArgumentException("a frame of " + bodyBytes + " bytes");
        }
        name = ByteBuffer.allocate(header.get(9) & 0xff);
        body = ByteBuffer.allocate(bodyBytes);
      }
      if (!fill(name, in) || !fill(body, in) || !fill(trailer, in)) {
        return null;
      }
      if (trailer.getInt(0) != checksum(name.array(), body.array())) {
        throw new IllegalArgumentException("a damaged frame");
      }
      var frame =
          new Frame(
              Kind.of(header.get(0)),
              header.getLong(1),
              new String(name.array(), UTF_8),
              body.array());
      header.clear();
      trailer.clear();
      body = ByteBuffer.allocate(0);
      return frame;
    }

    private static boolean fill(ByteBuffer part, ByteBuffer in) {
      int bytes = Math.min(part.remaining(), in.remaining());
      part.put(part.position(), in, in.position(), bytes).position(part.position() + bytes);
      in.position(in.position() + bytes);
      return !part.hasRemaining();
    }
  }
}
