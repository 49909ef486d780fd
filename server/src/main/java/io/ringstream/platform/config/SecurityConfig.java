package io.ringstream.platform.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A node's security settings.
 *
 * @param adminSha256 of the first admin token's secret
 * @param tls absent if the node talks in plain text, to clients and peers alike
 * @param plaintextBeyondLoopback the operator accepts that others may read and forge that traffic
 * @param questionLog absent if the node does not log questions
 */
public record SecurityConfig(
    @Nullable String adminSha256,
    @Nullable Pem tls,
    boolean plaintextBeyondLoopback,
    @Nullable LogFolder questionLog) {
  public record LogFolder(Path path, long limitBytes) {}

  /** Files. Whoever has a certificate from {@code authority} is taken for a node. */
  public record Pem(Path certificate, Path key, Path authority) {}

  /** The URL at which clients reach a member. */
  public String url(NodeAddress member) {
    return (tls == null ? "http://" : "https://") + member.host() + ":" + member.httpPort();
  }
}
