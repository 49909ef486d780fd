package io.ringstream.plan;

import io.ringstream.disk.CheckedFile;
import io.ringstream.disk.DamagedFile;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Wire;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest plan that this node knows. It is on disk before anyone acts on it, so the node's files
 * are never ahead of the plan that it starts with. Any thread may read it.
 */
public final class Briefing {
  private static final Logger LOG = LoggerFactory.getLogger(Briefing.class);
  public static final int MAGIC = 0x5253504c; // RSPL

  private final Path file;
  private final History history;
  private final List<Consumer<Plan>> listeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable Plan plan;
  private volatile Set<Integer> ready = Set.of();

  /** The orders that will never change. Instalments bring them ahead of the plan. */
  private volatile List<Directive> settled = List.of();

  public Briefing(Path file) {
    this.file = file;
    this.history = new History(file.resolveSibling("history"));
    if (Files.exists(file)) {
      try {
        Plan saved = Wire.decodeStored(CheckedFile.read(file, MAGIC), Plan.class);
        settled = settledIn(saved);
        plan = saved;
      } catch (DamagedFile damage) {
        LOG.warn("{}; control will send the plan again", damage.getMessage());
      }
    }
  }

  /** Null until a new or wiped node has heard from the cluster. */
  public @Nullable Plan latest() {
    return plan;
  }

  /** The plan, or a refusal if this node has none as new as {@code version} yet. */
  public Plan atLeast(long version) {
    Plan known = plan;
    if (known == null || known.version() < version) {
      throw PeerFailure.declined("this node has yet to hear from control");
    }
    return known;
  }

  /** The plan, or a refusal if this node has yet to hear of that epoch of the shard. */
  public Plan inEpoch(int shard, int epoch) {
    Plan known = plan();
    if (known.placement(shard).epoch().number() < epoch) {
      throw PeerFailure.declined("this node has yet to hear of the shard's new epoch");
    }
    return known;
  }

  public Plan plan() {
    return atLeast(0);
  }

  /** The settled orders, among them those that the plan no longer has, and the audit log. */
  public History history() {
    return history;
  }

  /** How many orders a revision for this node may leave out. */
  public int settledOrders() {
    List<Directive> known = settled;
    return known.isEmpty() ? 0 : known.getLast().number();
  }

  /** The members that were up and caught up, when control last said. */
  public Set<Integer> ready() {
    return ready;
  }

  /** The members of that group that should be given its lead: those that are ready and not slow. */
  public List<Integer> fitToLead(int group) {
    Plan known = plan();
    return known.placement(group).target().stream()
        .filter(node -> ready.contains(node) && !known.isSlow(node))
        .toList();
  }

  /**
   * Gives {@code listener} the plan, on {@code loop}: now if there is one, and after each change.
   */
  public void watch(Loop loop, Consumer<Plan> listener) {
    listeners.add(_ -> loop.execute(() -> listener.accept(plan())));
    if (plan != null) {
      loop.execute(() -> listener.accept(plan()));
    }
  }

  /** Only one thread may call this. */
  public void adopt(Revision revision) {
    Plan known = plan;
    if (known != null && revision.plan().version() <= known.version()) {
      return;
    }
    Plan next = revision.applyTo(settled).orElse(null);
    if (next == null) {
      // Instalments of a newer plan have come between. The next request starts from this node's
      // own.
      settled = known == null ? List.of() : settledIn(known);
    } else if (revision.partial()) {
      settled = next.orders().getLast().number() > settledOrders() ? next.orders() : settled;
    } else {
      settled = settledIn(next);
      CheckedFile.write(file, MAGIC, Wire.encode(next));
      plan = next;
      listeners.forEach(listener -> listener.accept(next));
    }
  }

  /** Writes the plan's file again if it is damaged. Only the thread that adopts may call this. */
  public void scrub() {
    Plan known = plan;
    if (known != null) {
      try {
        CheckedFile.read(file, MAGIC);
      } catch (DamagedFile | UncheckedIOException damage) {
        LOG.warn("{}; it is written again", damage.getMessage());
        CheckedFile.write(file, MAGIC, Wire.encode(known));
      }
    }
  }

  public void noteReady(Set<Integer> members) {
    ready = members;
  }

  private static List<Directive> settledIn(Plan plan) {
    return plan.orders(0, plan.settledOrders());
  }
}
