package io.ringstream.gateway.admission;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.fair.FairQueue;
import io.ringstream.platform.fair.FairSemaphore;
import io.ringstream.platform.fair.FairShareLimiter;
import java.util.List;
import java.util.OptionalLong;

/**
 * Decides which requests the node has memory for. It does no I/O, and any thread may call it.
 *
 * <p>Only bytes that are really in memory are counted. A declared length can get a request refused
 * early, but reserves nothing, so promising a large body gains a client nothing.
 */
public final class AdmissionControl {
  /** The objects that stand for one request, whatever its body. */
  public static final int REQUEST_BYTES = 2048;

  /** What a route asks of the node. */
  public enum Cost {
    /** Memory alone. */
    BATCH,
    /** One of the many permits for questions. */
    LIGHT,
    /** One of the few permits for questions that read disks or have long answers. */
    COSTLY,
    /**
     * One of the permits kept for paths without a filter, so that no other question can crowd them
     * out. Their answers may be long, so these permits are limited too.
     */
    PLAIN_PATH,
    /**
     * One of the permits for requests about jobs, holds and the like, whose replies may be long.
     */
    LISTING
  }

  private final FairShareLimiter memory;
  private final RetryReserve reserve;
  private final FairSemaphore questions;
  private final FairSemaphore costlyQuestions;
  private final FairSemaphore plainPaths;
  private final FairSemaphore listings;

  public AdmissionControl(GatewayLimits limits) {
    this.questions = new FairSemaphore(limits.questions());
    this.costlyQuestions = new FairSemaphore(limits.costlyQuestions());
    this.plainPaths = new FairSemaphore(limits.plainPaths());
    this.listings = new FairSemaphore(limits.listings());
    this.memory = new FairShareLimiter(limits.roomBytes());
    this.reserve = new RetryReserve(MemoryBudget.retryBytes(limits.roomBytes()));
  }

  /** Opens an empty claim, unless a body of the declared length would be refused anyway. */
  public Claim admit(ClientKey sender, Cost cost, long declaredBytes) {
    return admit(sender, cost, 0, declaredBytes, 0);
  }

  /**
   * A head that takes more than {@link #REQUEST_BYTES} is charged at once, and until the reply. It
   * counts twice, for the decoder's buffer.
   *
   * @param waitedMillis since the first try of a batch that was refused before, or else 0
   */
  public synchronized Claim admit(
      ClientKey sender, Cost cost, long headBytes, long declaredBytes, long waitedMillis) {
    requireAllowedLength(declaredBytes);
    var claim =
        new Claim(
            sender, cost, headBytes > REQUEST_BYTES ? 2 * headBytes : REQUEST_BYTES, waitedMillis);
    if (declaredBytes > 0) {
      claim.poolFor(declaredBytes + REQUEST_BYTES);
    }
    if (headBytes > REQUEST_BYTES) {
      claim.growTo(0);
    }
    return claim;
  }

  public synchronized long heldBytes() {
    return memory.used() + reserve.used();
  }

  public static void requireAllowedLength(long bodyBytes) {
    if (bodyBytes > GatewayLimits.MAX_BODY_BYTES) {
      throw new Refusal(Code.TOO_LARGE, "A body may have 16 MiB. Send it in smaller parts.");
    }
  }

  private enum Pool {
    SHARED,
    RESERVE
  }

  /** All that one request holds, from its first byte to its reply. */
  public final class Claim implements AutoCloseable {
    private final ClientKey sender;
    private final Cost cost;
    private final long ownBytes;
    private final OptionalLong firstTryMillis;
    private Pool pool = Pool.SHARED;
    private long heldBytes;
    private boolean placed;
    private boolean closed;

    private Claim(ClientKey sender, Cost cost, long ownBytes, long waitedMillis) {
      this.firstTryMillis = FairQueue.firstTry(System.nanoTime() / 1_000_000, waitedMillis);
      this.ownBytes = ownBytes;
      this.sender = sender;
      this.cost = cost;
    }

    /** When the batch was first tried, if it has been refused before. */
    public OptionalLong firstTryMillis() {
      return firstTryMillis;
    }

    /** Reserves at least this many bytes, or throws the refusal. */
    public void growTo(long bytes) {
      synchronized (AdmissionControl.this) {
        if (closed) {
          throw Refusal.unavailable("This request took too long. Send it again.");
        }
        if (bytes + ownBytes > heldBytes) {
          Pool next = poolFor(bytes + ownBytes);
          if (next != pool) {
            hold(0);
            pool = next;
          }
          hold(bytes + ownBytes);
        }
      }
    }

    public void shrinkTo(long bytes) {
      synchronized (AdmissionControl.this) {
        hold(Math.min(heldBytes, bytes + ownBytes));
      }
    }

    /** A question takes its permit only once it has all arrived, so slow senders hold none. */
    public void start() {
      synchronized (AdmissionControl.this) {
        if (cost == Cost.BATCH) {
          return;
        }
        if (!places().stream().allMatch(kind -> kind.hasOneFor(sender))) {
          throw new Refusal(Code.BACKPRESSURE, "Too many such questions are under way. Ask again.");
        }
        placed = true;
        places().forEach(kind -> kind.take(sender));
      }
    }

    /** Releases all memory and permits. It is idempotent. */
    @Override
    public void close() {
      synchronized (AdmissionControl.this) {
        closed = true;
        hold(0);
        if (placed) {
          placed = false;
          places().forEach(kind -> kind.release(sender));
        }
      }
    }

    /** Finds where that many bytes fit, or throws the refusal. */
    private Pool poolFor(long bytes) {
      if (!memory.everAllows(bytes)) {
        throw new Refusal(
            Code.TOO_LARGE,
            "This needs more memory than a node has. Send it, or ask for it, in parts.");
      }
      if (pool == Pool.RESERVE && reserve.allowsMore(sender, bytes - heldBytes)) {
        return Pool.RESERVE;
      }
      if (memory.allows(sender, pool == Pool.SHARED ? bytes - heldBytes : bytes)) {
        return Pool.SHARED;
      }
      if (firstTryMillis.isPresent() && reserve.admits(sender, firstTryMillis.getAsLong(), bytes)) {
        return Pool.RESERVE;
      }
      throw new Refusal(Code.BACKPRESSURE, "This node has no room just now. Send it again.");
    }

    private void hold(long bytes) {
      switch (pool) {
        case SHARED -> memory.add(sender, bytes - heldBytes);
        case RESERVE -> reserve.resize(sender, firstTryMillis.orElseThrow(), heldBytes, bytes);
      }
      heldBytes = bytes;
    }

    private List<FairSemaphore> places() {
      return switch (cost) {
        case COSTLY -> List.of(questions, costlyQuestions);
        case PLAIN_PATH -> List.of(questions, plainPaths);
        case LISTING -> List.of(questions, listings);
        case BATCH, LIGHT -> List.of(questions);
      };
    }
  }
}
