package io.ringstream.platform.config;

/** What the operator says of a node's disk with the setting {@code trust-disk}. */
public enum DiskTrust {
  NONE,
  /** It is the disk with which the node stopped. Evidence that it is older still counts. */
  LATEST,
  /** The node goes on although it is known to lack something that was confirmed. */
  DESPITE_LOSS;

  static DiskTrust parse(String text) {
    return switch (text) {
      case "false" -> NONE;
      case "true" -> LATEST;
      case "despite-loss" -> DESPITE_LOSS;
      default -> throw new IllegalArgumentException("write true or false, or despite-loss");
    };
  }
}
