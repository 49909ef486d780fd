package io.ringstream.gateway.request;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Ascii;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Refusal;
import io.ringstream.platform.rpc.RpcException;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An encoded HTTP response: a result or an error. */
public record HttpReply(int status, Map<String, String> headers, ReplyBody body) {
  /** The member of a problem that lists a path's methods. It is sent as a header too. */
  public static final String ALLOW = "allow";

  private static final String CONTENT_LENGTH = "content-length";
  private static final Logger LOG = LoggerFactory.getLogger(HttpReply.class);
  private static final Map<String, String> JSON = Map.of("content-type", "application/json");

  /** No memory is reserved for a refusal, so it quotes only so much of what was sent. */
  private static final int MAX_REFUSAL_CHARS = 8 << 10;

  public HttpReply(int status, Map<String, String> headers, byte[] body) {
    this(status, headers, ReplyBody.of(body));
  }

  public static HttpReply json(int status, Object value) {
    return new HttpReply(status, JSON, toJson(value));
  }

  /**
   * {@code reserve} is told the body's size before a long one is built, and may throw a refusal.
   */
  public static HttpReply json(int status, Object value, LongConsumer reserve) {
    return new HttpReply(status, JSON, ReservedJson.of(value, reserve));
  }

  /** Anything but a refusal is a bug. It is logged, and the client learns only to try again. */
  public static Refusal refusalFor(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return refusalFor(failure.getCause());
    }
    if (failure instanceof Refusal refusal) {
      return shortened(refusal);
    }
    if (failure instanceof RpcException peer) {
      return Refusal.unavailable(
          "No sure answer now (" + peer.getMessage() + "). Send it again, to any node.");
    }
    LOG.error("A request failed unexpectedly", failure);
    return Refusal.unavailable("This node failed to serve the request; its log says why.");
  }

  private static Refusal shortened(Refusal refusal) {
    if (refusal.detail().length() <= MAX_REFUSAL_CHARS) {
      return refusal;
    }
    var where = new HashMap<>(refusal.where());
    where.values().removeIf(it -> it instanceof String text && text.length() > MAX_REFUSAL_CHARS);
    return new Refusal(
        refusal.code(), Ascii.truncate(refusal.detail(), MAX_REFUSAL_CHARS, "..."), where);
  }

  /**
   * This reply, one byte short of the length that it states. Its connection must then be closed.
   */
  public HttpReply cutShort() {
    var stated = new HashMap<>(headers);
    stated.put(CONTENT_LENGTH, Long.toString(body.length() + 1));
    stated.put("connection", "close");
    return new HttpReply(status, stated, body);
  }

  public boolean isCutShort() {
    String stated = headers.get(CONTENT_LENGTH);
    return stated != null && Long.parseLong(stated) > body.length();
  }

  /** Completes once the last byte has been handed to the kernel. */
  public Future<Void> writeTo(HttpServerResponse response, Executor loop) {
    response.setStatusCode(status);
    response.putHeader(HttpHeaders.CONTENT_LENGTH, Long.toString(body.length()));
    headers.forEach(response::putHeader);
    Promise<Void> written = Promise.promise();
    writeNext(body.slices(), response, loop, written);
    return written.future();
  }

  /**
   * Writes one slice per task of the loop, because with a fast reader recursion would overflow the
   * stack.
   */
  private static void writeNext(
      Iterator<ByteBuffer> slices,
      HttpServerResponse response,
      Executor loop,
      Promise<Void> written) {
    Buffer slice = BufferInternal.buffer(Unpooled.wrappedBuffer(slices.next()));
    if (slices.hasNext()) {
      response
          .write(slice)
          .onComplete(
              _ -> loop.execute(() -> writeNext(slices, response, loop, written)), written::fail);
    } else {
      response.end(slice).onComplete(written);
    }
  }

  public static HttpReply problem(Refusal refusal) {
    int status = refusal.code().status();
    Map<String, Object> problem = new LinkedHashMap<>();
    problem.put("type", "about:blank");
    problem.put("title", HttpResponseStatus.valueOf(status).reasonPhrase());
    problem.put("status", status);
    problem.put("code", refusal.code().name().toLowerCase(Locale.ROOT));
    problem.put("detail", refusal.detail());
    refusal.where().forEach(problem::putIfAbsent);

    Map<String, String> headers = new HashMap<>();
    headers.put("content-type", "application/problem+json");
    if (refusal.code() == Code.UNAUTHENTICATED) {
      headers.put("www-authenticate", "Bearer");
    }
    if (refusal.code().isTemporary()) {
      headers.put("retry-after", "1");
    }
    if (refusal.where().get(ALLOW) instanceof String methods) {
      headers.put(ALLOW, methods);
    }
    return new HttpReply(status, headers, toJson(problem));
  }

  private static byte[] toJson(Object value) {
    try {
      return Json.MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
