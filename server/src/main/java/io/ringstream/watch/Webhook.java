package io.ringstream.watch;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Watch;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a watch's alerts are posted. The first three fields may be secrets.
 *
 * @param secret in the form of Standard Webhooks: {@code whsec_} and then the key in base 64
 * @param secretOwner the name of the token that chose the secret, or for which it was made
 */
public record Webhook(
    String url,
    @Nullable String authorization,
    String secret,
    @Nullable String secretOwner,
    Watch.@Nullable Format format) {
  public static final String SECRET_PREFIX = "whsec_";

  private static final int MAX_URL_CHARS = 2048;

  /** Narrower than RFC 3986, so that no two parsers can disagree about the host. */
  private static final Pattern URL =
      Pattern.compile(
          "https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:.]+])(:[0-9]{1,5})?/[A-Za-z0-9._~!$&'()*+,;=:@/?%-]*");

  /** A server may resolve these, and so serve a path outside the prefix. */
  private static final Pattern PARENT_SEGMENT = Pattern.compile("(?i)(/|%2f|%5c)(\\.|%2e){2}");

  private static final Pattern BAD_ESCAPE = Pattern.compile("%(?![0-9A-Fa-f]{2})");

  /** Checks a webhook's URL or a prefix of one. Either must include the slash after the host. */
  public static String requireUrl(String field, String url) {
    if (url.length() > MAX_URL_CHARS
        || !URL.matcher(url).matches()
        || PARENT_SEGMENT.matcher(url).find()
        || BAD_ESCAPE.matcher(url).find()) {
      throw new Refusal(
          Code.INVALID_REQUEST,
          "'%s' must be an http or https URL with a / after the host, and no user name, fragment or .. in it."
              .formatted(field),
          Map.of("field", field));
    }
    return url;
  }

  public boolean isAllowedBy(List<String> prefixes) {
    return prefixes.stream().anyMatch(url::startsWith);
  }

  /** The scheme, host and port. */
  public String origin() {
    return originOf(url);
  }

  public static String originOf(String url) {
    return url.substring(0, url.indexOf('/', url.indexOf("//") + 2));
  }
}
