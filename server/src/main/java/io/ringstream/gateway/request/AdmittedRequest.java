package io.ringstream.gateway.request;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.ringstream.api.ConfirmedTime;
import io.ringstream.api.Identity;
import io.ringstream.api.Link;
import io.ringstream.api.Revision;
import io.ringstream.api.Token;
import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.Author;
import io.ringstream.service.FencingToken;
import io.ringstream.service.QuestionTimeline;
import io.ringstream.service.ReplyMemory;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request that has been admitted, as its endpoint sees it. */
public final class AdmittedRequest {
  public static final String PRODUCER = "Ringstream-Producer";
  public static final String SEQUENCE = "Ringstream-Sequence";
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
  private static final Pattern JOB_ID = Pattern.compile(ID + "(~[0-9]{1,10})?");

  /** What a header or a parameter takes as objects, beyond its text. */
  private static final int ENTRY_BYTES = 64;

  /** Enough for a page of the usual size, which a node full of batches must still answer. */
  private static final int UNCHARGED_ANSWER_BYTES = 512 << 10;

  /** More than any valid id has. The endpoint refuses the others. */
  private static final int MAX_SUBJECT_CHARS = 160;

  private final HttpServerRequest request;
  private final Route route;
  private Caller caller;
  private final QueryParameters query;
  private final @Nullable String producer;
  private final AdmissionControl.Claim claim;
  private final @Nullable BatchAttempt attempt;
  private final RawBody body = new RawBody();
  private @Nullable RequestDeadline deadline;
  private boolean deferrable;
  private Map<String, List<String>> askedInBody = Map.of();
  private @Nullable FencingToken fence;
  private String contentsHash = "";
  private volatile @Nullable Revision revision;
  private volatile @Nullable QuestionTimeline timeline;

  /** Judges a request by its head alone, and throws the refusal if it can go no further. */
  public AdmittedRequest(
      HttpServerRequest request,
      Route route,
      Caller caller,
      AdmissionControl admission,
      @Nullable BatchAttempt attempt) {
    this.attempt = attempt;
    this.caller = caller;
    this.request = request;
    this.route = route;
    this.query = new QueryParameters(request.query(), route.parameters());
    String named = header(PRODUCER);
    // A producer is the default sensor of its links, so it has a sensor's limits.
    this.producer =
        named == null ? null : StrictDecoding.label(PRODUCER, named, 1, Link.MAX_SENSOR_BYTES);
    this.claim =
        admission.admit(
            sender(),
            route.costOf(query),
            headBytes(request.uri(), request.headers()),
            declaredBytes(),
            attempt == null ? 0 : attempt.waitedMillis());
  }

  /** About what a head takes on the heap, with its query parsed. */
  public static long headBytes(String uri, Iterable<Map.Entry<String, String>> headers) {
    long bytes = 2L * uri.length() + (long) ENTRY_BYTES * CharMatcher.is('&').countIn(uri);
    for (var header : headers) {
      bytes += ENTRY_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }

  /** The request has all arrived, and its time begins to run. */
  public void arrived(RequestDeadline due, boolean mayDefer) {
    deferrable = mayDefer;
    deadline = due;
  }

  /** Checks the token again. The result is ready at once, unless the controller must be asked. */
  public CompletableFuture<?> reauthenticate(Authenticator authenticator) {
    return authenticator.readmit(route, caller).thenApply(current -> caller = current);
  }

  public RequestDeadline deadline() {
    return requireNonNull(deadline);
  }

  /** Whether it is a batch that may wait a moment, to be saved together with others. */
  public boolean isDeferrable() {
    return deferrable;
  }

  /** Only for a batch. */
  public BatchAttempt attempt() {
    return requireNonNull(attempt);
  }

  public Route route() {
    return route;
  }

  public QueryParameters query() {
    return query;
  }

  public AdmissionControl.Claim claim() {
    return claim;
  }

  /** For what the answer is made of. The first part goes with the question's permit. */
  public ReplyMemory replyMemory() {
    return new ReplyMemory(
        bytes -> {
          if (bytes > UNCHARGED_ANSWER_BYTES) {
            claim.growTo(bytes);
          }
        });
  }

  public RawBody body() {
    return body;
  }

  public JsonBody json() {
    return JsonBody.read(body);
  }

  public @Nullable String producer() {
    return producer;
  }

  /** The key under which this request gets its fair share. */
  public ClientKey sender() {
    return new ClientKey(caller.name(), producer != null ? producer : clientAddress());
  }

  public String clientAddress() {
    return request.remoteAddress().hostAddress();
  }

  public String path() {
    return request.path();
  }

  /** Notes, for the log of questions, what the body asks about. */
  public void asksAbout(String field, List<String> values) {
    askedInBody = Map.of(field, values);
  }

  /** The parameters of the query, and what the body {@linkplain #asksAbout asks about}. */
  public Map<String, List<String>> asked() {
    var all = new HashMap<>(query.asMap());
    all.putAll(askedInBody);
    return all;
  }

  public boolean isFromAdmin() {
    return caller.identity().role() == Token.Role.ADMIN;
  }

  public Identity identity() {
    return caller.identity();
  }

  /** The {@linkplain Identity#name name} of the token or the person. */
  public String caller() {
    return caller.name();
  }

  /** Only for a {@linkplain Route#isChange change}. */
  public Author author() {
    String sent = header(ConfirmedTime.SENT_HEADER);
    return new Author(
        caller.name(),
        caller.identity().role(),
        requireNonNull(caller.secretSha256()),
        requireNonNull(fence),
        RevisionHeaders.precondition(this).orElse(null),
        sent == null
            ? null
            : StrictDecoding.whole(ConfirmedTime.SENT_HEADER, sent, 0, StrictDecoding.MAX_WHOLE));
  }

  /** What a change is about. Two routes that change the same thing have the same subject. */
  public String subject() {
    String path = route.subject();
    return path.endsWith("{id}")
        ? path.replace("{id}", Ascii.truncate(lastSegment(), MAX_SUBJECT_CHARS, ""))
        : path;
  }

  /** Makes the query and the body part of what a retry must repeat. The body must be unread. */
  public void hashContents() {
    if (header(Revision.KEY_HEADER) != null) {
      contentsHash = body.sha256() + Objects.requireNonNullElse(request.query(), "");
    }
  }

  /** Empty unless the contents were {@linkplain #hashContents hashed}. */
  String contentsHash() {
    return contentsHash;
  }

  public void fenced(FencingToken token) {
    fence = token;
  }

  /** Makes the reply state that revision in its {@code ETag}, also if it is a refusal. */
  public void replyWith(Revision read) {
    revision = read;
  }

  public Optional<Revision> revision() {
    return Optional.ofNullable(revision);
  }

  /** Makes the answer say where its time went. Any thread may call. */
  public void timed(QuestionTimeline atHead) {
    timeline = atHead;
  }

  public Optional<QuestionTimeline> timeline() {
    return Optional.ofNullable(timeline);
  }

  /** What the token may send, as of the request's end. */
  public Token.Limits limits() {
    return caller.limits();
  }

  /** The site of the token, or the empty string. */
  public String site() {
    return caller.site();
  }

  /** The last segment of the path, as the id of a job or a policy. */
  public String id() {
    return requireId("id", lastSegment());
  }

  public static String requireId(String field, String id) {
    return matching(ID, field, id);
  }

  /** The id of a job that exists. Only a policy gives its cuts ids with a tilde. */
  public String jobId() {
    return matching(JOB_ID, "id", lastSegment());
  }

  private static String matching(Pattern pattern, String field, String id) {
    if (!pattern.matcher(id).matches()) {
      throw StrictDecoding.invalid(field, "must match " + pattern);
    }
    return id;
  }

  /** Decoded and in its canonical spelling, so that an endpoint and its revision mean one thing. */
  public String lastSegment() {
    String path = request.path();
    String id = StrictDecoding.unescape("id", path.substring(path.lastIndexOf('/') + 1));
    return route.canonicalId().apply(id);
  }

  public @Nullable String header(String name) {
    List<String> values = request.headers().getAll(name);
    if (values.size() > 1) {
      throw StrictDecoding.invalid(name, "may be given only once");
    }
    return values.isEmpty() ? null : StrictDecoding.header(name, values.getFirst());
  }

  public boolean isMultipart() {
    for (String type : request.headers().getAll(HttpHeaders.CONTENT_TYPE)) {
      if (Ascii.toLowerCase(type).startsWith("multipart/")) {
        return true;
      }
    }
    return false;
  }

  /** Zero for a chunked body. The HTTP decoder has already checked the number. */
  private long declaredBytes() {
    String length = request.getHeader("Content-Length");
    return length == null ? 0 : Long.parseLong(length);
  }
}
