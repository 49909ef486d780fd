package io.ringstream.ingest.format;

/** Names the cause when a file is UTF-16, as Windows often saves it. Every format is UTF-8. */
public final class Utf16Check {
  public static final String ADVICE =
      "the text is UTF-16: save it as UTF-8, or convert it with iconv -f UTF-16 -t UTF-8";

  private Utf16Check() {}

  public static boolean hasByteOrderMark(byte[] head) {
    return head.length >= 2
        && ((head[0] == (byte) 0xff && head[1] == (byte) 0xfe)
            || (head[0] == (byte) 0xfe && head[1] == (byte) 0xff));
  }
}
