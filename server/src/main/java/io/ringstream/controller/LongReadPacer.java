package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.util.function.LongSupplier;

/** Spaces out long replies, which all nodes may ask of the one active controller at once. */
final class LongReadPacer {
  private static final long SHORT_BYTES = 256 << 10;
  private static final long BYTES_PER_MILLI = 16 << 10;
  private static final long BURST_MILLIS = 1_000;

  private final LongSupplier nowMillis;
  private long paidAtMillis = Long.MIN_VALUE;

  LongReadPacer(LongSupplier nowMillis) {
    this.nowMillis = nowMillis;
  }

  /** Throws the refusal if a reply of that size has to wait. */
  void charge(long bytes) {
    if (bytes > SHORT_BYTES) {
      long now = nowMillis.getAsLong();
      if (paidAtMillis > now + BURST_MILLIS) {
        throw new Refusal(Code.BACKPRESSURE, "Other long watches are being read. Ask again.");
      }
      paidAtMillis = Math.max(now, paidAtMillis) + bytes / BYTES_PER_MILLI;
    }
  }
}
