package io.ringstream.platform.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a call outlive a connection that breaks. The caller sends it again, and the other node gives
 * the reply of the first copy that reached it. So a request is still served at most once. Only the
 * network's thread touches this.
 */
final class ResumableCalls {
  private static final int MAX_SENDS = 4;

  /** The replies for a caller that has been quiet for this long are dropped. */
  static final int KEEP_TICKS = 40;

  /** Every restart of another node adds a caller. This is far more than a cluster has members. */
  static final int MAX_CALLERS = 4_096;

  private static final CompletableFuture<EncodedMessage> FORGOTTEN =
      failedFuture(RpcException.unknown("the reply is no longer kept"));

  private long process = new SecureRandom().nextLong();
  private final Function<RequestEnvelope, CompletableFuture<EncodedMessage>> post;
  private final Function<RequestEnvelope, CompletableFuture<?>> handler;
  private final Map<Integer, Callee> callees = new HashMap<>();
  private final Map<Long, Caller> callers = new HashMap<>();

  /**
   * A request from one process to another. A node that has restarted serves no request that was
   * meant for its last process, since it cannot know whether that one did.
   *
   * @param awaited the caller's open calls to this node when it made this one, which is among them
   */
  record ResumableCall(
      long fromProcess, long toProcess, long number, List<Long> awaited, RequestEnvelope request)
      implements RpcRequest<ResumableReply> {
    @Override
    public boolean bulk() {
      return request.bulk();
    }

    ResumableCall to(long other) {
      return new ResumableCall(fromProcess, other, number, awaited, request);
    }
  }

  /** It has no body if the call was meant for another process. */
  record ResumableReply(long process, @Nullable EncodedMessage body) {}

  ResumableCalls(
      Function<RequestEnvelope, CompletableFuture<EncodedMessage>> post,
      Function<RequestEnvelope, CompletableFuture<?>> handler) {
    this.post = post;
    this.handler = handler;
  }

  CompletableFuture<EncodedMessage> send(RequestEnvelope request) {
    return callees.computeIfAbsent(request.to(), _ -> new Callee()).call(request);
  }

  CompletableFuture<ResumableReply> serve(ResumableCall call) {
    if (call.toProcess() != process) {
      return completedFuture(new ResumableReply(process, null));
    }
    return callers
        .computeIfAbsent(call.fromProcess(), _ -> new Caller())
        .serve(call)
        .thenApply(body -> new ResumableReply(process, body));
  }

  void tick() {
    // A forgotten caller may only be paused. As after a restart, a new number refuses its late
    // copies.
    if (callers.size() > MAX_CALLERS) {
      callers.clear();
      process++;
    }
    callers.values().forEach(Caller::tick);
  }

  /** This node's calls to one other. */
  private final class Callee {
    private final Set<Long> awaited = new HashSet<>();
    private long lastNumber;
    private long lastProcess;

    CompletableFuture<EncodedMessage> call(RequestEnvelope request) {
      long number = ++lastNumber;
      awaited.add(number);
      var call = new ResumableCall(process, lastProcess, number, List.copyOf(awaited), request);
      return attempt(call, MAX_SENDS, false).whenComplete((_, _) -> awaited.remove(number));
    }

    /** Once a copy may have been served, no failure may say that the request had no effect. */
    private CompletableFuture<EncodedMessage> attempt(
        ResumableCall call, int sendsLeft, boolean isInDoubt) {
      if (sendsLeft == 0) {
        return failedFuture(OutboundConnection.BROKEN);
      }
      return post.apply(
              RequestEnvelope.of(call.request().to(), call, call.request().timeoutMillis()))
          .<CompletableFuture<EncodedMessage>>handle(
              (message, failure) -> {
                if (failure != null) {
                  return OutboundConnection.BROKEN.equals(RpcException.cause(failure))
                      ? attempt(call, sendsLeft - 1, true)
                      : failedFuture(isInDoubt ? OutboundConnection.BROKEN : failure);
                }
                ResumableReply reply = message.decode(ResumableReply.class);
                lastProcess = reply.process();
                if (reply.body() != null) {
                  return completedFuture(reply.body());
                }
                return isInDoubt
                    ? failedFuture(OutboundConnection.BROKEN)
                    : attempt(call.to(lastProcess), sendsLeft - 1, false);
              })
          .thenCompose(Function.identity());
    }
  }

  /** The replies that one process may still ask for. */
  private final class Caller {
    private final Map<Long, CompletableFuture<EncodedMessage>> replies = new HashMap<>();
    private Set<Long> awaited = Set.of();
    private long lastNumber;
    private long quietTicks;

    CompletableFuture<EncodedMessage> serve(ResumableCall call) {
      quietTicks = 0;
      if (call.number() > lastNumber) {
        lastNumber = call.number();
        awaited = Set.copyOf(call.awaited());
        replies.keySet().retainAll(awaited);
      }
      return awaited.contains(call.number())
          ? replies.computeIfAbsent(
              call.number(), _ -> handler.apply(call.request()).thenApply(EncodedMessage::encode))
          : FORGOTTEN;
    }

    void tick() {
      if (++quietTicks >= KEEP_TICKS) {
        replies.replaceAll((_, reply) -> reply.isDone() ? FORGOTTEN : reply);
      }
    }
  }
}
