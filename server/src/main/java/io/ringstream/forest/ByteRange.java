package io.ringstream.forest;

import java.nio.ByteBuffer;

/** A part of a stage that has the same bytes in memory and in its file. */
interface ByteRange {
  long size();

  ByteBuffer read(long offset, int length);
}
