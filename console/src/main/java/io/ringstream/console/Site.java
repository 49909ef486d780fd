package io.ringstream.console;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The console's files, by the path of a request. Any thread may call. */
public final class Site {
  /** No segment can start with a dot, so no path leaves the site. */
  private static final Pattern PATH =
      Pattern.compile("/console/((?:[a-z]+/){0,3}[a-z][a-z.-]*\\.(css|js|mjs|svg|woff2))");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "mjs", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "woff2", "font/woff2");

  /** With no trusted type to be had, the browser refuses to parse any string as markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; font-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final Map<String, String> HEADERS =
      Map.of(
          "content-security-policy", POLICY,
          "x-content-type-options", "nosniff",
          "x-frame-options", "DENY",
          "referrer-policy", "no-referrer",
          "cross-origin-opener-policy", "same-origin",
          "cross-origin-resource-policy", "same-origin",
          "permissions-policy", "camera=(), geolocation=(), microphone=()",
          // Browsers check the tag each time, so an upgrade never mixes old and new modules.
          "cache-control", "no-cache");

  /** The headers include an {@code etag}. The body is shared, and must not be changed. */
  public record Asset(Map<String, String> headers, byte[] body) {}

  /** Only files that exist get in, and each at its first use: 0.6 MB in all. */
  private final Map<String, Asset> loaded = new ConcurrentHashMap<>();

  public Optional<Asset> find(String path) {
    if (path.equals("/")) {
      return find("index.html", "html");
    }
    Matcher file = PATH.matcher(path);
    return file.matches() ? find(file.group(1), file.group(2)) : Optional.empty();
  }

  private Optional<Asset> find(String file, String extension) {
    return Optional.ofNullable(loaded.computeIfAbsent(file, _ -> load(file, extension)));
  }

  private static @Nullable Asset load(String file, String extension) {
    try (InputStream in = Site.class.getResourceAsStream("site/" + file)) {
      if (in == null) {
        return null;
      }
      byte[] body = in.readAllBytes();
      var checksum = new CRC32C();
      checksum.update(body);
      Map<String, String> headers = new HashMap<>(HEADERS);
      headers.put("content-type", TYPES.get(extension));
      headers.put("etag", "\"%x-%x\"".formatted(body.length, checksum.getValue()));
      return new Asset(Map.copyOf(headers), body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
