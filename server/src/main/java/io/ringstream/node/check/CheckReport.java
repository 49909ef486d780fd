package io.ringstream.node.check;

import java.util.List;

/** What a check of a node's folder read, and what it found wrong. */
public record CheckReport(int files, long bytes, List<Damage> damage) {
  /** One fault and what to do about it, each in a plain sentence. */
  public record Damage(String fault, String remedy) {}
}
