package io.ringstream.gateway.request;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.stream.IntStream;

/** The bytes of a reply. They are written in slices, since direct memory is scarce. */
public interface ReplyBody {
  int SLICE_BYTES = 64 << 10;

  long length();

  /** The heap that it keeps, beside one slice, until the client has read it all. */
  long heldBytes();

  /** At least one, of about {@link #SLICE_BYTES} at most. Each is made when it is asked for. */
  Iterator<ByteBuffer> slices();

  static ReplyBody of(byte[] bytes) {
    return new ReplyBody() {
      @Override
      public long length() {
        return bytes.length;
      }

      @Override
      public long heldBytes() {
        return bytes.length;
      }

      @Override
      public Iterator<ByteBuffer> slices() {
        return IntStream.iterate(0, at -> at == 0 || at < bytes.length, at -> at + SLICE_BYTES)
            .mapToObj(at -> ByteBuffer.wrap(bytes, at, Math.min(SLICE_BYTES, bytes.length - at)))
            .iterator();
      }
    };
  }
}
