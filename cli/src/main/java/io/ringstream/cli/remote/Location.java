package io.ringstream.cli.remote;

import io.ringstream.api.Refusal;
import io.ringstream.cli.local.Manifest;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a cluster is, and the token that it is asked with. */
public record Location(List<URI> urls, @Nullable String token, @Nullable Path authority) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  public static Location of(Manifest manifest) {
    return new Location(
        manifest.urls(), manifest.token(), manifest.ca() == null ? null : Path.of(manifest.ca()));
  }

  /**
   * The console of the first node that answers. The address signs in once, with a ticket, so what
   * stays in the browser's history is worthless.
   */
  public String console() throws IOException {
    for (int node = 0; ; node++) {
      try {
        return console(urls.get(node));
      } catch (Refusal refusal) {
        if (!refusal.code().isTemporary() || node == urls.size() - 1) {
          throw refusal;
        }
      }
    }
  }

  private String console(URI node) throws IOException {
    String page = node.toString().replaceFirst("/*$", "/");
    if (token == null) {
      return page;
    }
    try (Ringstream client =
        Ringstream.at(List.of(node)).token(token).authority(authority).timeout(TIMEOUT).connect()) {
      return page + "#ticket=" + client.tokens().ticket();
    }
  }
}
