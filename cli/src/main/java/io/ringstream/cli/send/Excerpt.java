package io.ringstream.cli.send;

/**
 * Whole records from one input, as the body of one batch.
 *
 * @param headerLines how many lines were put before the records, to describe them
 * @param firstLine the input's line on which the first record begins, counted from 1
 */
record Excerpt(byte[] body, int headerLines, long firstLine, long lastLine, int records) {
  /** The input's own number for a line of the body. */
  long lineInInput(int lineInBody) {
    return firstLine + Math.max(0, lineInBody - headerLines - 1);
  }
}
