package io.ringstream.ingest.format.field;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** For the fast paths, which look at eight bytes of an array at once. The first is the lowest. */
public final class ByteWords {
  public static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  public static final long EACH_BYTE = 0x0101010101010101L;
  public static final long HIGH_BITS = 0x8080808080808080L;

  private ByteWords() {}
}
