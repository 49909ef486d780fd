package io.ringstream.controller.build;

import io.ringstream.controller.protocol.BuildMessages.ListOutputs;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.controller.protocol.BuildMessages.RunningTask;
import io.ringstream.controller.protocol.BuildMessages.StoredOutput;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.controller.protocol.BuildMessages.TaskStatus;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's part in a build, as the controller sees it. It has one request in flight at most. */
final class WorkerClient {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long MIN_RETRY_MILLIS = 5;
  private static final long MAX_RETRY_MILLIS = 500;
  private static final long RELIST_MILLIS = 500;

  /** A node that is up, but has not replied for this long, is left out until it replies. */
  private static final long UNREACHABLE_MILLIS = 5_000;

  private final int node;
  private final LoopRpc endpoint;
  private final Runnable onChange;
  private long incarnation;
  private long memoryBytes = Long.MAX_VALUE;
  private @Nullable TaskId task;
  private @Nullable RunningTask status;
  private long taskSinceMillis;
  private boolean isListed;
  private long listedMillis;
  private boolean needsListing = true;
  private boolean isBusy;
  private OptionalLong unansweredSinceMillis = OptionalLong.empty();
  private long retryMillis = MIN_RETRY_MILLIS;

  /** Grows when the node is lost, so that the replies to earlier requests are ignored. */
  private int session;

  WorkerClient(int node, LoopRpc endpoint, Runnable onChange) {
    this.node = node;
    this.endpoint = endpoint;
    this.onChange = onChange;
  }

  int node() {
    return node;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  /** The task that it runs, or has been asked to. */
  Optional<TaskId> task() {
    return Optional.ofNullable(task);
  }

  /** The last report on that task. */
  Optional<RunningTask> status() {
    return Optional.ofNullable(status);
  }

  /** How long ago it was given its last task. */
  long taskMillis() {
    return endpoint.loop().nowMillis() - taskSinceMillis;
  }

  long stalledMillis() {
    return status == null ? 0 : status.stalledMillis();
  }

  /** Whether its outputs count, and it may be given tasks. */
  boolean isUsable() {
    return isListed && !isUnreachable();
  }

  /** Whether it is worth waiting for its first listing, which may have outputs that are needed. */
  boolean isAwaited() {
    return !isListed && !isUnreachable();
  }

  boolean isUnreachable() {
    long now = endpoint.loop().nowMillis();
    return now - unansweredSinceMillis.orElse(now) >= UNREACHABLE_MILLIS;
  }

  boolean isBusy() {
    return isBusy;
  }

  boolean needsListing() {
    return needsListing;
  }

  void listAgain() {
    needsListing = true;
  }

  /** Like {@link #listAgain}, for a reason that is repeated for as long as it holds. */
  void listAgainSoon() {
    needsListing |= endpoint.loop().nowMillis() - listedMillis >= RELIST_MILLIS;
  }

  /** The task is no longer asked about, so its last report goes out of date. */
  void forgetStatus() {
    status = null;
  }

  /** Starts afresh if the node is not up, or has restarted. Returns whether it has. */
  boolean resetUnlessSame(Optional<NodeReport> report) {
    if (report.filter(now -> now.incarnation() == incarnation).isPresent()) {
      return false;
    }
    incarnation = report.map(NodeReport::incarnation).orElse(incarnation);
    session++;
    task = null;
    status = null;
    isListed = false;
    needsListing = true;
    isBusy = false;
    unansweredSinceMillis = OptionalLong.empty();
    return true;
  }

  void list(ListOutputs request, Consumer<List<StoredOutput>> listed) {
    needsListing = false;
    call(
        request,
        listing -> {
          isListed = true;
          listedMillis = endpoint.loop().nowMillis();
          memoryBytes = listing.memoryBytes();
          setTask(listing.running());
          listed.accept(listing.outputs());
        });
  }

  void run(RunTask request, Consumer<TaskStatus> reported) {
    setTask(request.id());
    call(
        request,
        reply -> {
          status = reply.running();
          task = status == null ? null : status.id();
          reported.accept(reply);
        });
  }

  /** After a failure nothing is known of what the node did, so it is listed again. */
  <R> void call(RpcRequest<R> request, Consumer<R> replied) {
    EventLoop loop = endpoint.loop();
    int calledIn = session;
    isBusy = true;
    unansweredSinceMillis = OptionalLong.of(unansweredSinceMillis.orElse(loop.nowMillis()));
    loop.when(
        endpoint.peers().call(node, request, TIMEOUT_MILLIS),
        reply ->
            endCall(
                calledIn,
                () -> {
                  unansweredSinceMillis = OptionalLong.empty();
                  retryMillis = MIN_RETRY_MILLIS;
                  replied.accept(reply);
                }),
        _ -> {
          loop.after(retryMillis, () -> endCall(calledIn, this::listAgain));
          retryMillis = Math.min(MAX_RETRY_MILLIS, retryMillis * 3 / 2);
        });
  }

  private void endCall(int calledIn, Runnable outcome) {
    if (calledIn == session) {
      isBusy = false;
      outcome.run();
      onChange.run();
    }
  }

  private void setTask(@Nullable TaskId next) {
    if (!Objects.equals(task, next)) {
      status = null;
      taskSinceMillis = endpoint.loop().nowMillis();
    }
    task = next;
  }
}
