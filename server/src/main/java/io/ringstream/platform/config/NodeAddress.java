package io.ringstream.platform.config;

/** A node of the cluster, and where clients and other nodes reach it. */
public record NodeAddress(int id, String host, int httpPort, int peerPort) {
  /** As the settings spell it. */
  public String address() {
    return host + ":" + httpPort + ":" + peerPort;
  }
}
