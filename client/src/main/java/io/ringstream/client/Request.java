package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.ringstream.api.Json;
import io.ringstream.api.Revision;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request that is not yet addressed to a node. One thread makes it up, and then sends it. */
final class Request {
  private final HttpRequest.Builder draft = HttpRequest.newBuilder();
  private final String method;
  private final StringBuilder target;
  private String subject;
  private int uploadBytes;
  private @Nullable Supplier<Object> derivedBody;

  Request(String method, String path) {
    this.method = method;
    this.target = new StringBuilder(path);
    this.subject = path;
    draft.method(method, BodyPublishers.noBody());
  }

  /** For one of the things in a collection. */
  Request(String method, String collection, String id) {
    this(method, collection + "/" + escape(id));
  }

  Request query(String name, Object value) {
    target.append(target.indexOf("?") < 0 ? '?' : '&');
    target.append(name).append('=').append(escape(value.toString()));
    return this;
  }

  Request queryIfGiven(String name, @Nullable Object value) {
    return value == null ? this : query(name, value);
  }

  Request header(String name, String value) {
    draft.setHeader(name, value);
    return this;
  }

  /** A body of links, which takes its turn in the {@link UploadWindow}. */
  Request body(byte[] body) {
    uploadBytes = body.length;
    draft.method(method, BodyPublishers.ofByteArray(body));
    return this;
  }

  /** For a change to something that is read at another path. */
  Request about(String collection, String id) {
    subject = collection + "/" + escape(id);
    return this;
  }

  /** The request that reads the revision of what this one changes. */
  Request forRevision() {
    return new Request("GET", subject).query(Revision.ONLY_PARAMETER, true);
  }

  boolean isChange() {
    return (method.equals("PUT") || method.equals("DELETE")) && uploadBytes == 0;
  }

  int uploadBytes() {
    return uploadBytes;
  }

  Request json(Object value) {
    draft.method(method, BodyPublishers.ofByteArray(encode(value)));
    return header("Content-Type", "application/json");
  }

  /** For a change whose body depends on what its subject is. See {@link #derive}. */
  Request jsonFrom(Supplier<Object> body) {
    derivedBody = body;
    return this;
  }

  /** Call it each time that the revision has been read, so that the body is no older than that. */
  void derive() {
    if (derivedBody != null) {
      json(derivedBody.get());
    }
  }

  Request text(String contentType, String text) {
    draft.method(method, BodyPublishers.ofString(text));
    return header("Content-Type", contentType);
  }

  HttpRequest.Builder to(URI node) {
    return draft.copy().uri(URI.create(node.toString().replaceFirst("/$", "") + target));
  }

  static byte[] encode(Object value) {
    try {
      return Json.MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException notJson) {
      throw new IllegalArgumentException(notJson.getOriginalMessage(), notJson);
    }
  }

  private static String escape(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      // The encoder would write a question mark, and so name something else.
      throw new IllegalArgumentException("Half of a surrogate pair has no UTF-8: " + text);
    }
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
