package io.ringstream.harness.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. A judge cannot use a stock client: those send requests again without
 * saying so, choose the connection themselves, and cannot be made to misbehave.
 */
public final class Connection implements AutoCloseable {
  /** Twice the time in which a node must answer or refuse. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final ScheduledThreadPoolExecutor ALARMS = alarms();

  private final URI url;
  private final Set<Connection> busy;
  private final @Nullable String token;
  private final @Nullable SSLContext trust;
  private final Socket socket = new Socket();

  /** The socket, or TLS over it. Only the socket is ever closed, since that cannot block. */
  private Socket stream = socket;

  private @Nullable InputStream input;
  private long lastUsedNanos = System.nanoTime();

  /** It is in {@code busy} during each exchange. */
  Connection(URI url, @Nullable String token, @Nullable SSLContext trust, Set<Connection> busy) {
    this.busy = busy;
    this.trust = trust;
    this.url = url;
    this.token = token;
  }

  /** Sends once, and never throws: a failure is a {@link Reply#SILENCE} and ends the connection. */
  public Reply exchange(Request request) {
    return exchange(request, TIMEOUT);
  }

  /** The same, with less timeout. */
  public Reply exchange(Request request, Duration timeout) {
    // A write to a paused node blocks for ever, and only closing the socket ends it.
    Future<?> alarm = ALARMS.schedule(this::close, timeout.toNanos(), NANOSECONDS);
    busy.add(this);
    try {
      try {
        sendHead(request);
        send(request.body());
      } catch (IOException e) {
        // A node may refuse a body and hang up before the whole of it has been sent.
        try (this) {
          return input == null ? Reply.silence(e) : receive();
        }
      }
      return receive();
    } finally {
      busy.remove(this);
      alarm.cancel(false);
      lastUsedNanos = System.nanoTime();
    }
  }

  /** Sends all but the body, which the caller may then send as slowly as it likes. */
  public void sendHead(Request request) throws IOException {
    if (input == null) {
      socket.setTcpNoDelay(true);
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), (int) TIMEOUT.toMillis());
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      if (trust != null) {
        stream = trust.getSocketFactory().createSocket(socket, url.getHost(), url.getPort(), true);
      }
      input = new BufferedInputStream(stream.getInputStream(), 2048);
    }
    var head = new StringBuilder(256);
    head.append(request.method()).append(' ').append(request.target()).append(" HTTP/1.1\r\n");
    head.append("Host: ").append(url.getAuthority()).append("\r\n");
    head.append("Content-Length: ").append(request.body().remaining()).append("\r\n");
    if (token != null && !request.headers().containsKey("Authorization")) {
      head.append("Authorization: Bearer ").append(token).append("\r\n");
    }
    request.headers().forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
    stream.getOutputStream().write(head.append("\r\n").toString().getBytes(UTF_8));
  }

  public void send(ByteBuffer bytes) throws IOException {
    int start = bytes.arrayOffset() + bytes.position();
    stream.getOutputStream().write(bytes.array(), start, bytes.remaining());
  }

  public Reply receive() {
    try {
      int status = Integer.parseInt(line().substring(9, 12));
      Map<String, String> headers = headers();
      byte[] body =
          headers.containsKey("transfer-encoding")
              ? chunks()
              : bytes(Integer.parseInt(headers.getOrDefault("content-length", "0")));
      if ("close".equalsIgnoreCase(headers.get("connection"))) {
        close();
      }
      return new Reply(status, headers, new String(body, UTF_8));
    } catch (IOException e) {
      close();
      return Reply.silence(e);
    }
  }

  public boolean isOpen() {
    return !socket.isClosed();
  }

  Duration idleFor() {
    return Duration.ofNanos(System.nanoTime() - lastUsedNanos);
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException _) {
      // It is closed all the same.
    }
  }

  private Map<String, String> headers() throws IOException {
    var headers = new HashMap<String, String>();
    for (String line = line(); !line.isEmpty(); line = line()) {
      int colon = line.indexOf(':');
      String name = line.substring(0, colon).toLowerCase(Locale.ROOT);
      headers.put(name, line.substring(colon + 1).strip());
    }
    return headers;
  }

  private byte[] chunks() throws IOException {
    var body = new ByteArrayOutputStream();
    int length;
    do {
      length = Integer.parseInt(line(), 16);
      body.write(bytes(length));
      line();
    } while (length > 0);
    return body.toByteArray();
  }

  private byte[] bytes(int length) throws IOException {
    byte[] bytes = input().readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException("The node hung up in the middle of its reply");
    }
    return bytes;
  }

  private String line() throws IOException {
    var line = new ByteArrayOutputStream(64);
    for (int next = input().read(); next != '\n'; next = input().read()) {
      if (next < 0) {
        throw new EOFException("The node hung up");
      }
      line.write(next);
    }
    return line.toString(ISO_8859_1).strip();
  }

  private InputStream input() {
    if (input == null) {
      throw new IllegalStateException("Nothing has been sent");
    }
    return input;
  }

  private static ScheduledThreadPoolExecutor alarms() {
    var alarms = new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().factory());
    alarms.setRemoveOnCancelPolicy(true);
    return alarms;
  }
}
