package io.ringstream.service;

/** A way in which a request has its names spelled, and which its token does not state. */
public record Spelling(String sender, Kind kind, String value) {
  public enum Kind {
    SITE,
    REALM,
    /** The value is what a column's title says that its names are. */
    TITLE,
    /** The cluster has left the feature level in its value. It needs level 4. */
    UPGRADE
  }

  /** The sender of what holds for all senders. */
  public static final String ANYBODY = "";
}
