package io.ringstream.gateway;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Link;
import io.ringstream.fair.Sender;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request that has been admitted, as its endpoint sees it. */
final class Call {
  static final String PRODUCER = "Ringstream-Producer";
  static final String SEQUENCE = "Ringstream-Sequence";
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
  private static final Pattern ORDER_ID = Pattern.compile(ID + "(~[0-9]{1,10})?");

  private final HttpServerRequest request;
  private final Route route;
  private final String token;
  private final Query query;
  private final @Nullable String producer;
  private final Admission.Claim claim;
  private final RawBody body = new RawBody();
  private @Nullable Deadline deadline;

  /** Judges a request by its head alone, and throws the refusal if it can go no further. */
  Call(HttpServerRequest request, Route route, String token, Admission admission) {
    this.token = token;
    this.request = request;
    this.route = route;
    this.query = new Query(request.query(), route.parameters());
    String named = header(PRODUCER);
    // A producer is the default sensor of its links, so it has a sensor's limits.
    this.producer = named == null ? null : Strict.label(PRODUCER, named, 1, Link.MAX_SENSOR_BYTES);
    this.claim = admission.admit(sender(), route.cost(), declaredBytes());
  }

  /** The request has all arrived, and its time begins to run. */
  void arrived(Deadline due) {
    deadline = due;
  }

  Deadline deadline() {
    return requireNonNull(deadline);
  }

  Route route() {
    return route;
  }

  Query query() {
    return query;
  }

  Admission.Claim claim() {
    return claim;
  }

  RawBody body() {
    return body;
  }

  JsonBody json() {
    return JsonBody.read(body);
  }

  @Nullable String producer() {
    return producer;
  }

  /** Whom to hold to a fair share. */
  Sender sender() {
    return new Sender(token, producer != null ? producer : request.remoteAddress().hostAddress());
  }

  /** The name of the request's token. */
  String caller() {
    return token;
  }

  /** The last segment of the path, as the id of an order or a policy. */
  String id() {
    return id(ID);
  }

  /** The id of an order that exists. Only a policy gives its cuts ids with a tilde. */
  String orderId() {
    return id(ORDER_ID);
  }

  private String id(Pattern pattern) {
    String path = request.path();
    String id = Strict.unescape("id", path.substring(path.lastIndexOf('/') + 1));
    if (!pattern.matcher(id).matches()) {
      throw Strict.invalid("id", "must match " + pattern);
    }
    return id;
  }

  @Nullable String header(String name) {
    List<String> values = request.headers().getAll(name);
    if (values.size() > 1) {
      throw Strict.invalid(name, "may be given only once");
    }
    return values.isEmpty() ? null : Strict.header(name, values.getFirst());
  }

  /** Zero for a chunked body. The HTTP decoder has already checked the number. */
  private long declaredBytes() {
    String length = request.getHeader("Content-Length");
    return length == null ? 0 : Long.parseLong(length);
  }
}
