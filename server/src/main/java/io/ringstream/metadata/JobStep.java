package io.ringstream.metadata;

/** What a running job is doing. Users see these names, and docs/openapi.yaml lists them. */
public enum JobStep {
  /** A tagging that needs no forest counts its links. */
  COUNTING,
  /** A lost forest is being replaced first. */
  WAITING_FOR_FOREST,
  READING,
  SETTLING,
  JOINING,
  WRITING,
  COPYING,
  /** The new generation takes in the links that have arrived since it began. */
  CATCHING_UP,
  CHECKING_WATCHES
}
