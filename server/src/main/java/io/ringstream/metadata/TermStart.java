package io.ringstream.metadata;

/** The position of the first link that a shard saved in a Raft term. */
public record TermStart(long term, long position) {
  /** Whether an entry of that other term, whose links would begin there, was never committed. */
  public boolean rulesOut(long otherTerm, long from) {
    return otherTerm < term && from >= position;
  }
}
