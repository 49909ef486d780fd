package io.ringstream.forest;

/** Merges runs of one kind and partition into one, a step at a time. It closes all their files. */
public interface RunMerger extends AutoCloseable {
  /** Does about a millisecond of work, and returns true once the output is committed. */
  boolean step();

  @Override
  void close();
}
