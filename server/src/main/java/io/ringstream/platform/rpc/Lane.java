package io.ringstream.platform.rpc;

/** One of the connections to a node. */
record Lane(int node, Kind kind) {
  enum Kind {
    SMALL,
    BULK,
    /** It carries only the pings that tell a saturated line from a broken one. */
    IDLE
  }

  static Lane of(RequestEnvelope envelope) {
    return new Lane(envelope.to(), envelope.bulk() ? Kind.BULK : Kind.SMALL);
  }
}
