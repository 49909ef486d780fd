package io.ringstream.gateway.admission;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.fair.FairSemaphore;
import io.ringstream.platform.fair.FairShareLimiter;
import java.util.List;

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
  }

  /** Opens an empty claim, unless a body of the declared length would be refused anyway. */
  public Claim admit(ClientKey sender, Cost cost, long declaredBytes) {
    return admit(sender, cost, 0, declaredBytes);
  }

  /**
   * A head that takes more than {@link #REQUEST_BYTES} is charged at once, and until the reply. It
   * counts twice, for the decoder's buffer.
   */
  public synchronized Claim admit(ClientKey sender, Cost cost, long headBytes, long declaredBytes) {
    requireAllowedLength(declaredBytes);
    if (declaredBytes > 0) {
      requireMemory(sender, 0, declaredBytes + REQUEST_BYTES);
    }
    var claim = new Claim(sender, cost, headBytes > REQUEST_BYTES ? 2 * headBytes : REQUEST_BYTES);
    if (headBytes > REQUEST_BYTES) {
      claim.growTo(0);
    }
    return claim;
  }

  public synchronized long heldBytes() {
    return memory.used();
  }

  public static void requireAllowedLength(long bodyBytes) {
    if (bodyBytes > GatewayLimits.MAX_BODY_BYTES) {
      throw new Refusal(Code.TOO_LARGE, "A body may have 16 MiB. Send it in smaller parts.");
    }
  }

  private void requireMemory(ClientKey sender, long heldBytes, long wantedBytes) {
    if (!memory.everAllows(wantedBytes)) {
      throw new Refusal(
          Code.TOO_LARGE,
          "This needs more memory than a node has. Send it, or ask for it, in parts.");
    }
    if (!memory.allows(sender, wantedBytes - heldBytes)) {
      throw new Refusal(Code.BACKPRESSURE, "This node has no room just now. Send it again.");
    }
  }

  /** All that one request holds, from its first byte to its reply. */
  public final class Claim implements AutoCloseable {
    private final ClientKey sender;
    private final Cost cost;
    private final long ownBytes;
    private long heldBytes;
    private boolean placed;
    private boolean closed;

    private Claim(ClientKey sender, Cost cost, long ownBytes) {
      this.ownBytes = ownBytes;
      this.sender = sender;
      this.cost = cost;
    }

    /** Reserves at least this many bytes, or throws the refusal. */
    public void growTo(long bytes) {
      synchronized (AdmissionControl.this) {
        if (closed) {
          throw Refusal.unavailable("This request took too long. Send it again.");
        }
        if (bytes + ownBytes > heldBytes) {
          requireMemory(sender, heldBytes, bytes + ownBytes);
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

    private void hold(long bytes) {
      memory.add(sender, bytes - heldBytes);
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
