package io.ringstream.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.cli.local.Manifest;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a cluster is, and the token that it is asked with. */
public record Location(List<URI> urls, @Nullable String token, @Nullable Path authority) {
  public static Location of(Manifest manifest) {
    return new Location(
        manifest.urls(), manifest.token(), manifest.ca() == null ? null : Path.of(manifest.ca()));
  }

  /** The token goes in the fragment, which browsers send to no server and so to no log. */
  public String console() {
    String page = urls.getFirst().toString().replaceFirst("/*$", "/");
    return token == null ? page : page + "#token=" + URLEncoder.encode(token, UTF_8);
  }
}
