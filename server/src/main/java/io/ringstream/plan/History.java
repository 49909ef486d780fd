package io.ringstream.plan;

import com.dynatrace.hash4j.hashing.Hashing;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Order;
import io.ringstream.net.Stored;
import io.ringstream.net.Wire;
import io.ringstream.plan.HistoryLog.Entry;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the settled orders and of the audit log. Control forgets both once enough
 * nodes have them on disk. Reads throw {@code PeerFailure} if they meet a damaged file.
 */
public final class History {
  public static final String INCOMPLETE =
      "This node is still copying the history of orders. Ask again, or ask another node.";

  private static final int KIND_BITS = 2;
  private static final long KIND_MASK = (1 << KIND_BITS) - 1;

  private final HistoryLog orders;
  private final HistoryLog audit;

  /**
   * What a node's history says of an id.
   *
   * @param through how many of the first orders it has searched
   * @param newest the last of them with that id; for a mute, that may be its lifting
   */
  public record Lookup(long through, @Nullable Directive newest) {
    public static final Lookup NOTHING = new Lookup(0, null);
  }

  @Stored
  record StoredOrder(Directive order) {}

  @Stored
  record StoredAuditEntry(AuditEntry entry) {}

  public History(Path folder) {
    this.orders = new HistoryLog(folder.resolve("orders"));
    this.audit = new HistoryLog(folder.resolve("audit"));
  }

  public static Entry entry(Directive order) {
    return new Entry(
        order.number(), key(order.kind(), order.terms().id()), Wire.encode(new StoredOrder(order)));
  }

  public static Entry entry(AuditEntry entry) {
    return new Entry(entry.number(), 0, Wire.encode(new StoredAuditEntry(entry)));
  }

  public HistoryLog orders() {
    return orders;
  }

  public HistoryLog audit() {
    return audit;
  }

  /** The lookup of an id that no order here has, which reads no file. */
  public Optional<Lookup> lookUpIfAbsent(Order.Kind kind, String id) {
    long through = orders.last();
    long wanted = key(kind, id);
    return orders.has(key -> key == wanted)
        ? Optional.empty()
        : Optional.of(new Lookup(Math.min(through, orders.last()), null));
  }

  public Lookup lookUp(Order.Kind kind, String id) {
    long through = orders.last();
    long wanted = key(kind, id);
    Directive newest =
        decodeOrders(orders.newest(key -> key == wanted, through, Long.MAX_VALUE))
            .reversed()
            .stream()
            .filter(order -> order.terms().id().equals(id))
            .findFirst()
            .orElse(null);
    // Damage that another thread found meanwhile may have shortened the log.
    return new Lookup(Math.min(through, orders.last()), newest);
  }

  /** The last orders of that kind among the first {@code through}, oldest first. */
  public List<Directive> newest(Order.Kind kind, int through, long bytes) {
    long wanted = key(kind, "") & KIND_MASK;
    return decodeOrders(orders.newest(key -> (key & KIND_MASK) == wanted, through, bytes));
  }

  public List<Directive> ordersAfter(int number, long bytes) {
    return decodeOrders(orders.after(number, bytes));
  }

  public List<AuditEntry> auditAfter(long number, long bytes) {
    return audit.after(number, bytes).stream()
        .map(entry -> Wire.decodeStored(entry.bytes(), StoredAuditEntry.class).entry())
        .toList();
  }

  public void scrub() {
    orders.scrub();
    audit.scrub();
  }

  /** Keys are stored, so neither the hash nor these codes may change. */
  private static long key(Order.Kind kind, String id) {
    int code =
        switch (kind) {
          case CUT -> 0;
          case TAGGING -> 1;
          case MUTE, UNMUTE -> 2;
        };
    return Hashing.komihash5_0().hashCharsToLong(id) << KIND_BITS | code;
  }

  private static List<Directive> decodeOrders(List<Entry> entries) {
    return entries.stream()
        .map(entry -> Wire.decodeStored(entry.bytes(), StoredOrder.class).order())
        .toList();
  }
}
