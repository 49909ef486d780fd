package io.ringstream.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;
import java.util.List;

/**
 * Vert.x's HTTP decoder, with bounds on what it keeps. Its own limits are in bytes, but a header of
 * four bytes becomes a hundred as objects, and its buffer for lines never shrinks.
 */
final class BoundedRequestDecoder extends VertxHttpRequestDecoder {
  static final String NAME = "httpDecoder";
  static final int MAX_HEADERS = 100;

  /** Of a method or a version, which no budget counts. */
  private static final int MAX_WORD_CHARS = 32;

  /** The longest predicate in ASCII, two names and a cursor of 4 KiB, with every byte escaped. */
  static final int MAX_REQUEST_LINE_BYTES = 112 << 10;

  /** As much as one read brings, so that a body comes in few pieces. */
  private static final int MAX_BODY_BUFFER_BYTES = 64 << 10;

  /** Every open connection may keep a buffer for lines of this size. */
  private static final int USUAL_LINE_BYTES = 2 << 10;

  private static final Http1ServerConfig LIMITS =
      new Http1ServerConfig()
          .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
          .setMaxChunkSize(MAX_BODY_BUFFER_BYTES);

  private final ClientConnection connection;

  /** The lines so far of a head, or of trailers, that have not ended. */
  private int lines;

  private boolean hasGrown;
  private boolean isGrowthUncharged;

  private BoundedRequestDecoder(ClientConnection connection) {
    super(LIMITS);
    this.connection = connection;
    setCumulator((_, earlier, read) -> connection.gather(earlier, read));
  }

  /** Replaces the pipeline's decoder with a new one, which gets what the old has left unread. */
  static void install(ChannelPipeline pipeline, ClientConnection connection) {
    pipeline.replace(NAME, NAME, new BoundedRequestDecoder(connection));
  }

  /** Whether it holds more than an idle connection's decoder does. */
  boolean isBulky() {
    return lines > 0 || isGrowthUncharged;
  }

  /** Admission has charged the request for the lines so far. */
  void charged() {
    isGrowthUncharged = false;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out)
      throws Exception {
    int unread = bytes.readableBytes();
    super.decode(context, bytes, out);
    int lineBytes = unread - bytes.readableBytes();
    boolean hasEnded = false;
    for (Object decoded : out) {
      lines = 0;
      lineBytes -= decoded instanceof HttpContent content ? content.content().readableBytes() : 0;
      hasEnded = decoded instanceof LastHttpContent last && last.decoderResult().isSuccess();
    }
    if (lineBytes > USUAL_LINE_BYTES) {
      hasGrown = true;
      isGrowthUncharged = true;
    }
    if (hasEnded && hasGrown && connection.isOpen()) {
      install(context.pipeline(), connection);
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) {
    if (initialLine[0].length() > MAX_WORD_CHARS || initialLine[2].length() > MAX_WORD_CHARS) {
      throw new IllegalArgumentException("no such method or version");
    }
    lines = 1;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (lines++ > MAX_HEADERS) {
      throw new TooLongHttpHeaderException("a request may have " + MAX_HEADERS + " headers");
    }
    return super.splitHeaderName(line, start, length);
  }
}
