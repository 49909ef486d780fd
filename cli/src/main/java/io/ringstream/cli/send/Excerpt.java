package io.ringstream.cli.send;

/**
 * Whole records from one input, as the body of one batch.
 *
 * @param header the lines that were put before the records, to describe them
 * @param firstLine the input's line on which the first record begins, counted from 1
 */
record Excerpt(byte[] body, String header, long firstLine, long lastLine, int records, End end) {
  /**
   * How much of the input has been read with this excerpt.
   *
   * @param line the line of the next byte
   * @param sharesLines whether any line so far has held several records, as a JSON array's may
   */
  record End(long offset, long line, long records, boolean sharesLines) {}

  /** The input's own number for a line of the body. */
  long lineInInput(int lineInBody) {
    return Math.min(lastLine, firstLine + Math.max(0, lineInBody - header.lines().count() - 1));
  }
}
