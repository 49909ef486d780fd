package io.ringstream.gateway.request;

import io.ringstream.api.Json;
import io.ringstream.api.Refusal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Writes a reply's JSON into memory that has been reserved for it. */
final class ReservedJson {
  /** A longer reply is only measured at first, and is written once its memory is reserved. */
  private static final int DRAFT_BYTES = 1 << 20;

  private interface Sink {
    void write(byte[] bytes, int offset, int count);
  }

  private ReservedJson() {}

  /** {@code reserve} is told the size so far, and at last the whole. It may throw a refusal. */
  static byte[] of(Object value, LongConsumer reserve) {
    var draft = new ByteArrayOutputStream(256);
    var length = new AtomicLong();
    write(
        value,
        (bytes, offset, count) -> {
          if (length.addAndGet(count) <= DRAFT_BYTES) {
            draft.write(bytes, offset, count);
          } else {
            reserve.accept(length.get());
          }
        });
    reserve.accept(length.get());
    if (length.get() <= DRAFT_BYTES) {
      return draft.toByteArray();
    }
    byte[] whole = new byte[Math.toIntExact(length.get())];
    write(value, ByteBuffer.wrap(whole)::put);
    return whole;
  }

  private static void write(Object value, Sink sink) {
    try {
      Json.MAPPER.writeValue(
          new OutputStream() {
            @Override
            public void write(int one) {
              write(new byte[] {(byte) one}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int count) {
              sink.write(bytes, offset, count);
            }
          },
          value);
    } catch (IOException e) {
      throw e.getCause() instanceof Refusal refusal ? refusal : new UncheckedIOException(e);
    }
  }
}
