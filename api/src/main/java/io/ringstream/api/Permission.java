package io.ringstream.api;

/** Something that a {@linkplain Token.Role role} may do. */
public enum Permission {
  /** Send links. */
  SEND,
  /** Ask questions, and read what everyone has set up. */
  ASK,
  /** Order taggings, and count by a dry run what a predicate matches. */
  TAG,
  /** Set and remove watches. */
  WATCH,
  /** Create and delete views. */
  CREATE_VIEWS,
  /** Order and lift mutes. */
  MUTE,
  /** Order cuts. */
  CUT,
  /** Change the watches and views of other owners, and cancel their jobs. */
  CHANGE_OTHERS,
  /** Everything else. */
  ADMINISTER
}
