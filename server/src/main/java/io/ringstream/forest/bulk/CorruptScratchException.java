package io.ringstream.forest.bulk;

/** A scratch file did not return what was written to it. The task can be run again. */
public final class CorruptScratchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CorruptScratchException(long offset) {
    super("a build's scratch file is damaged at byte " + offset);
  }
}
