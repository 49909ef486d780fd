package io.ringstream.platform.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Joins its entries. */
final class Text implements ReplicatedStateMachine<String> {
  private volatile String text = "";
  private volatile boolean hasJumped;

  /** No entry is applied until this completes. */
  volatile CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);

  volatile boolean canSnapshot = true;

  /** Set by a jump, until the test clears it. */
  volatile boolean lacksSkippedData;

  /** Is thrown when the machine is opened. */
  volatile RuntimeException failure;

  /** The entries whose data a shard would have on its disk. */
  final List<String> stored = new CopyOnWriteArrayList<>();

  String text() {
    return text;
  }

  boolean hasJumped() {
    return hasJumped;
  }

  @Override
  public String apply(byte[] entry) {
    stored.add(new String(entry, UTF_8));
    gate.join();
    String longer = text + new String(entry, UTF_8);
    text = longer;
    return longer;
  }

  @Override
  public boolean canSnapshot() {
    return canSnapshot;
  }

  @Override
  public byte[] snapshot() {
    return text.getBytes(UTF_8);
  }

  @Override
  public void open(byte[] snapshot) {
    if (failure != null) {
      throw failure;
    }
    text = snapshot == null ? "" : new String(snapshot, UTF_8);
  }

  @Override
  public void salvage(byte[] snapshot, Iterator<LoggedEntry> entries) {
    entries.forEachRemaining(entry -> stored.add(new String(entry.data(), UTF_8)));
  }

  @Override
  public void beginJump() {
    lacksSkippedData = true;
  }

  @Override
  public boolean lacksSkippedData() {
    return lacksSkippedData;
  }

  @Override
  public void jumpTo(byte[] snapshot) {
    open(snapshot);
    hasJumped = true;
  }
}
