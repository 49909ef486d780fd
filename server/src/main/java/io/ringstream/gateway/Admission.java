package io.ringstream.gateway;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.fair.FairShare;
import io.ringstream.fair.Places;
import io.ringstream.fair.Sender;
import java.util.List;

/**
 * Decides which requests the node has room for. It does no I/O, and any thread may call it.
 *
 * <p>Only bytes that are really in memory are counted. A declared length can get a request refused
 * early, but reserves nothing, so promising a large body gains a client nothing.
 */
final class Admission {
  /** The objects that stand for one request, whatever its body. */
  static final int REQUEST_BYTES = 2048;

  /** What a route asks of the node. */
  enum Cost {
    /** Memory alone. */
    BATCH,
    /** One of the many places for questions. */
    LIGHT,
    /** One of the few places for questions that read disks or have long answers. */
    COSTLY
  }

  private final FairShare memory;
  private final Places questions;
  private final Places costlyQuestions;

  Admission(Limits limits) {
    this.questions = new Places(limits.questions());
    this.costlyQuestions = new Places(limits.costlyQuestions());
    this.memory = new FairShare(limits.roomBytes());
  }

  /** Opens an empty claim, unless a body of the declared length would be refused anyway. */
  synchronized Claim admit(Sender sender, Cost cost, long declaredBytes) {
    requireAllowedLength(declaredBytes);
    if (declaredBytes > 0) {
      requireMemory(sender, 0, declaredBytes + REQUEST_BYTES);
    }
    return new Claim(sender, cost);
  }

  synchronized long heldBytes() {
    return memory.used();
  }

  static void requireAllowedLength(long bodyBytes) {
    if (bodyBytes > Limits.MAX_BODY_BYTES) {
      throw new Refusal(Code.TOO_LARGE, "A body may have 16 MiB. Send it in smaller parts.");
    }
  }

  private void requireMemory(Sender sender, long heldBytes, long wantedBytes) {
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
  final class Claim implements AutoCloseable {
    private final Sender sender;
    private final Cost cost;
    private long heldBytes;
    private boolean placed;
    private boolean closed;

    private Claim(Sender sender, Cost cost) {
      this.sender = sender;
      this.cost = cost;
    }

    /** Holds room for at least this many bytes, or throws the refusal. */
    void growTo(long bytes) {
      synchronized (Admission.this) {
        if (closed) {
          throw Refusal.unavailable("This request took too long. Send it again.");
        }
        if (bytes + REQUEST_BYTES > heldBytes) {
          requireMemory(sender, heldBytes, bytes + REQUEST_BYTES);
          hold(bytes + REQUEST_BYTES);
        }
      }
    }

    void shrinkTo(long bytes) {
      synchronized (Admission.this) {
        hold(Math.min(heldBytes, bytes + REQUEST_BYTES));
      }
    }

    /** A question takes its place only once it has all arrived, so slow senders hold none. */
    void start() {
      synchronized (Admission.this) {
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

    /** Gives everything back. Closing twice is harmless. */
    @Override
    public void close() {
      synchronized (Admission.this) {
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

    private List<Places> places() {
      return cost == Cost.COSTLY ? List.of(questions, costlyQuestions) : List.of(questions);
    }
  }
}
