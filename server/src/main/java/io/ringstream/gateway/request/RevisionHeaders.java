package io.ringstream.gateway.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.ringstream.api.Revision;
import io.ringstream.service.Precondition;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes a revision as an {@code ETag}, and reads it back from {@code If-Match}. */
public final class RevisionHeaders {
  /** A proxy that compresses a reply marks its tag as weak. It is the same revision. */
  private static final Pattern ETAG = Pattern.compile("(?:W/)?\"([^\"]*)\"");

  private static final long NEVER_GIVEN = -1;
  private static final int MAX_KEY_BYTES = 128;

  private RevisionHeaders() {}

  public static String etag(long revision) {
    return "\"" + revision + "\"";
  }

  /** Empty if the change has no {@code If-Match}. Throws the refusal if a header is malformed. */
  static Optional<Precondition> precondition(AdmittedRequest call) {
    String ifMatch = call.header(Revision.IF_MATCH_HEADER);
    if (ifMatch == null) {
      return Optional.empty();
    }
    Matcher etag = ETAG.matcher(ifMatch);
    if (!etag.matches()) {
      throw StrictDecoding.invalid(
          Revision.IF_MATCH_HEADER, "must be one ETag from a GET of this subject, with its quotes");
    }
    long revision = requireNonNullElse(Longs.tryParse(etag.group(1)), NEVER_GIVEN);
    return Optional.of(new Precondition(revision, changeId(call, revision)));
  }

  /** A key that is used again for another request does not make that a retry. */
  private static long changeId(AdmittedRequest call, long revision) {
    String key = call.header(Revision.KEY_HEADER);
    if (key == null) {
      return ThreadLocalRandom.current().nextLong();
    }
    StrictDecoding.label(Revision.KEY_HEADER, key, 1, MAX_KEY_BYTES);
    Route route = call.route();
    String identity =
        String.join(" ", call.caller(), route.method().name(), route.path(), etag(revision), key);
    return Hashing.sha256().hashString(call.contentsHash() + identity, UTF_8).asLong();
  }
}
