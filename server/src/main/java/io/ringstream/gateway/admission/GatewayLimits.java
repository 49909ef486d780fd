package io.ringstream.gateway.admission;

import com.sun.management.UnixOperatingSystemMXBean;
import io.ringstream.platform.config.MemoryBudget;
import java.lang.management.ManagementFactory;

/**
 * The gateway's limits on memory, connections and time.
 *
 * @param roomBytes for all bodies, and the batches made of them
 * @param tickMillis the unit in which clients' timeouts are counted. Ticks are counted, not read
 *     from a clock, so a node that was paused does not blame its clients for the silence.
 * @param replyMillis from the end of a request until it is refused for want of an answer
 * @param backpressureDelayMillis a batch gets 429 for want of room no sooner than this after it
 *     began
 */
public record GatewayLimits(
    long roomBytes,
    int connections,
    int questions,
    int costlyQuestions,
    long tickMillis,
    long replyMillis,
    long backpressureDelayMillis,
    int parsers) {

  public static final int MAX_BODY_BYTES = 16 << 20;
  public static final long USUAL_REPLY_MILLIS = 4_500;
  private static final int ROOM_BYTES_PER_CONNECTION = 8 << 10;

  /** 9 KiB when idle, and a record that has not all arrived behind the read that began it. */
  private static final int ROOM_BYTES_PER_TLS_CONNECTION = 40 << 10;

  private static final int DESCRIPTORS_KEPT_BACK = 2048;

  /** This is few enough to fit within the reserved descriptors. */
  private static final int SOCKETS_IN_TRANSIT = 256;

  /** Creates limits under which every refusal is sent at once. */
  public GatewayLimits(
      long roomBytes,
      int connections,
      int questions,
      int costlyQuestions,
      long tickMillis,
      long replyMillis) {
    this(roomBytes, connections, questions, costlyQuestions, tickMillis, replyMillis, 0, 1);
  }

  public static GatewayLimits of(MemoryBudget budget, boolean tls) {
    long room = budget.gatewayBytes();
    long each = tls ? ROOM_BYTES_PER_TLS_CONNECTION : ROOM_BYTES_PER_CONNECTION;
    long connections = Math.min(room / each, spareDescriptors());
    return new GatewayLimits(room, (int) connections, 1024, 16, 1000, USUAL_REPLY_MILLIS, 1500, 1);
  }

  public GatewayLimits withParsers(int threads) {
    return new GatewayLimits(
        roomBytes,
        connections,
        questions,
        costlyQuestions,
        tickMillis,
        replyMillis,
        backpressureDelayMillis,
        threads);
  }

  public int listings() {
    return 4 * costlyQuestions;
  }

  /** Most chains are short, and a long one reserves its memory, so more of them fit. */
  public int plainPaths() {
    return 4 * costlyQuestions;
  }

  /** However long a request has waited, a healthy cluster gets a moment to answer it. */
  public long replyMillisAfter(long waitedMillis) {
    return Math.max(replyMillis / 10, replyMillis - waitedMillis);
  }

  /** How long a refusal may be held back. A loop that is far behind still sends it in time. */
  public long stallMillis() {
    return replyMillis * 2 / 3;
  }

  /** The connections, and sockets that are on their way to becoming one or have ceased to be. */
  public int sockets() {
    return connections + SOCKETS_IN_TRANSIT;
  }

  /** Clients must never take the descriptors that logs, segments and peers need. */
  private static long spareDescriptors() {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix) {
      long all = unix.getMaxFileDescriptorCount();
      return Math.max(all / 2, all - DESCRIPTORS_KEPT_BACK);
    }
    return Long.MAX_VALUE;
  }
}
