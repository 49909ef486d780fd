package io.ringstream.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ascii;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.ringstream.api.Answer;
import io.ringstream.api.Changes;
import io.ringstream.api.Code;
import io.ringstream.api.Preview;
import io.ringstream.api.Refusal;
import io.ringstream.api.Revision;
import io.ringstream.api.Status;
import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.gateway.admission.DeferralPolicy;
import io.ringstream.gateway.admission.GatewayLimits;
import io.ringstream.gateway.admission.MinimumUploadRate;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.Authenticator;
import io.ringstream.gateway.request.BatchAttempt;
import io.ringstream.gateway.request.Caller;
import io.ringstream.gateway.request.Dialect;
import io.ringstream.gateway.request.HttpReply;
import io.ringstream.gateway.request.ItemRefusals;
import io.ringstream.gateway.request.RequestDeadline;
import io.ringstream.gateway.request.Route;
import io.ringstream.gateway.request.RoutePermission;
import io.ringstream.platform.metrics.ServerTiming;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.ClusterApi.RefusedBatches;
import io.ringstream.service.QuestionTimeline;
import io.ringstream.service.SeenHistory;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its head to its reply. Only the event loop touches it.
 *
 * <p>After a refusal, the rest of the body is read and thrown away: closing on a client that is
 * still sending would reset the connection and lose the reply.
 */
final class HttpExchange {
  private static final long MAX_DRAINED_BYTES = 8L * GatewayLimits.MAX_BODY_BYTES;

  private static final int FREE_REPLY_BYTES = 32 << 10;
  private static final int DEADLINES_UNTIL_LOST = 12;

  private final HttpServerRequest request;
  private final ClientConnection connection;
  private final GatewayLimits limits;
  private final Authenticator authenticator;
  private final ChangeGate changes;
  private final HistoryGate history;
  private final MonitoringEndpoints watching;
  private final DeferralPolicy deferral;
  private final MinimumUploadRate arrivalRate = new MinimumUploadRate();

  /** Set from admission until the request has all arrived or has been refused. */
  private @Nullable AdmittedRequest arriving;

  /** Set from the admission of a question until its reply. */
  private @Nullable AdmittedRequest question;

  private @Nullable Long watermark;

  /** The mark that covers the reply. The thread that completes the request sets it. */
  private volatile Optional<String> mark = Optional.empty();

  /** Set once there is a reply. There is never a second. */
  private @Nullable Future<Void> written;

  private final long beganNanos = System.nanoTime();
  private final long idleMillis;
  private Dialect dialect = Dialect.NATIVE;

  /** Set once the token of a batch is known, if its client must be refused so. */
  private @Nullable ItemRefusals byItem;

  /** A refusal by item that waits for the end of the body. */
  private @Nullable Throwable dueAtEnd;

  private boolean hasEnded;
  private boolean isBatch;
  private boolean hasPaused;
  private @Nullable BatchAttempt attempt;
  private String tokenName = BatchOutcomes.UNKNOWN_TOKEN;
  private long receivedBytes;

  /**
   * The time spent on the handshake and on authentication. The client counts that too, so it is
   * deducted from the reply time.
   */
  private long waitedMillis;

  HttpExchange(
      HttpServerRequest request,
      ClientConnection connection,
      GatewayLimits limits,
      Authenticator authenticator,
      ChangeGate changes,
      HistoryGate history,
      MonitoringEndpoints watching,
      DeferralPolicy deferral) {
    this.request = request;
    this.connection = connection;
    this.limits = limits;
    this.authenticator = authenticator;
    this.changes = changes;
    this.history = history;
    this.watching = watching;
    this.deferral = deferral;
    this.idleMillis = connection.idleMillis();
    this.waitedMillis = connection.takeHandshakeMillis();
  }

  void begin(
      Routes routes,
      AgentRoutes.@Nullable Match agent,
      AdmissionControl admission,
      RefusedBatches refused) {
    if (request.decoderResult().isFailure()) {
      refuseMalformed(request.decoderResult().cause());
      return;
    }
    request.handler(this::receive).endHandler(_ -> end());
    try {
      List<String> authorization = request.headers().getAll(HttpHeaders.AUTHORIZATION);
      if (agent != null) {
        dialect = agent.dialect();
        authorization = authorization.stream().map(dialect::asBearer).toList();
      }
      Route route = agent == null ? routes.find(request.method(), request.path()) : agent.route();
      isBatch = route.cost() == AdmissionControl.Cost.BATCH;
      CompletableFuture<Caller> token = authenticator.admit(route, authorization);
      if (token.isDone()) {
        enter(route, token, admission, refused);
      } else {
        awaitAuthentication(
            token,
            () -> {
              if (route.onlyReads() || connection.isSurelyWaiting()) {
                enter(route, token, admission, refused);
              } else {
                refuse(ChangeGate.notAwaited());
              }
            });
      }
    } catch (Authenticator.Crowded crowded) {
      turnAwaySlowly(crowded, System.nanoTime());
    } catch (RuntimeException e) {
      turnAway(e);
    }
  }

  /** Nothing more can be read from a connection after a fault in its HTTP. */
  void refuseMalformed(Throwable fault) {
    refuseAndClose(
        new Refusal(
            Code.INVALID_REQUEST,
            fault instanceof TooLongHttpLineException && request.decoderResult().isFailure()
                ? "A URL may have %d KiB once it is escaped. Shorten its 'where'."
                    .formatted(BoundedRequestDecoder.MAX_REQUEST_LINE_BYTES >> 10)
                : "This is not valid HTTP: "
                    + Ascii.truncate(String.valueOf(fault.getMessage()), 256, "...")));
  }

  /** Replies to a request whose head alone decides the reply. */
  Future<Void> replyAtOnce(HttpReply reply) {
    request.handler(this::receive).endHandler(_ -> end());
    return write(reply);
  }

  /** Whether the head takes more memory than any connection may hold without being charged. */
  boolean hasLongHead() {
    return AdmittedRequest.headBytes(request.uri(), request.headers())
        > 2 * AdmissionControl.REQUEST_BYTES;
  }

  /** Called once a tick until the request has all arrived. */
  void tick() {
    if (arrivalRate.keepsUp(receivedBytes)) {
      return;
    }
    if (written == null) {
      refuseAndClose(new Refusal(Code.REQUEST_TIMEOUT, "The body arrived too slowly."));
    } else {
      connection.close();
    }
  }

  /** Frees a request that will never be complete. */
  void abandon() {
    if (arriving != null) {
      arriving.claim().close();
      arriving = null;
    }
  }

  private void awaitAuthentication(CompletableFuture<Caller> token, Runnable then) {
    long sinceNanos = System.nanoTime();
    hasPaused = true;
    request.pause();
    // The thread that would report the controller's timeout may itself be far behind.
    ScheduledFuture<?> deadline =
        connection
            .loop()
            .schedule(
                () -> token.completeExceptionally(Authenticator.cannotCheck()),
                Math.max(limits.stallMillis() / 8, limits.stallMillis() - waitedMillis),
                MILLISECONDS);
    token.whenCompleteAsync(
        (_, _) -> {
          deadline.cancel(false);
          waitedMillis += Duration.ofNanos(System.nanoTime() - sinceNanos).toMillis();
          if (written == null && connection.isOpen()) {
            then.run();
          }
          request.resume();
        },
        connection.loop());
  }

  private void enter(
      Route route,
      CompletableFuture<Caller> token,
      AdmissionControl admission,
      RefusedBatches refused) {
    try {
      Caller caller = token.join();
      tokenName = caller.name();
      if (caller.secretSha256() != null) {
        connection.tokenShown(caller.name());
      }
      byItem = isBatch ? dialect.byItem() : null;
      attempt = isBatch ? new BatchAttempt(refused, tokenName, request) : null;
      arriving = new AdmittedRequest(request, route, caller, admission, attempt);
      question = route.isQuestion() ? arriving : null;
      if (caller.secretSha256() != null) {
        connection.headCharged();
      }
      if (waitsToSend()) {
        request.response().writeContinue();
      }
    } catch (RuntimeException e) {
      turnAway(e);
    }
  }

  /**
   * Senders that were refused at once would come straight back, and a node that is starting would
   * spend its core on accepting them again. The body is thrown away meanwhile, so the wait costs
   * nothing.
   */
  private void turnAwaySlowly(Authenticator.Crowded crowded, long sinceNanos) {
    long millis = waitedMillis + Duration.ofNanos(System.nanoTime() - sinceNanos).toMillis();
    if (millis >= limits.stallMillis() || crowded.hasPassed.getAsBoolean() || hasLongHead()) {
      turnAway(Authenticator.cannotCheck());
    } else if (written == null && connection.isOpen()) {
      connection
          .loop()
          .schedule(
              () -> turnAwaySlowly(crowded, sinceNanos), limits.stallMillis() / 8, MILLISECONDS);
    }
  }

  private void turnAway(RuntimeException why) {
    if (waitsToSend()) {
      // Nobody can tell whether the next bytes would be this body or another request.
      refuseAndClose(why);
    } else {
      refuseWhenDue(why);
    }
  }

  private boolean waitsToSend() {
    return request.headers().contains(HttpHeaders.EXPECT, "100-continue", true);
  }

  /**
   * Copies a piece of the body. Returns false, and does nothing, if the request has been paused.
   */
  boolean intercept(ByteBuf piece) {
    if (!hasPaused) {
      receive(piece.nioBuffer());
    }
    return !hasPaused;
  }

  private void receive(Buffer piece) {
    receive(ByteBuffer.wrap(piece.getBytes()));
  }

  private void receive(ByteBuffer buffer) {
    receivedBytes += buffer.remaining();
    if (byItem != null) {
      byItem.count(buffer);
    }
    if (receivedBytes > MAX_DRAINED_BYTES) {
      connection.close();
    } else if (arriving != null && arriving.route().takesBody()) {
      try {
        AdmissionControl.requireAllowedLength(receivedBytes);
        arriving.claim().growTo(receivedBytes);
        arriving.body().append(buffer);
      } catch (RuntimeException e) {
        refuseWhenDue(e);
      }
    }
  }

  private void end() {
    connection.requestEnded(this);
    hasEnded = true;
    if (dueAtEnd != null) {
      refuseWhenDue(dueAtEnd);
    }
    AdmittedRequest call = arriving;
    arriving = null;
    if (call != null) {
      long nowMillis = System.nanoTime() / 1_000_000;
      call.arrived(
          RequestDeadline.after(limits.replyMillisAfter(waitedMillis)),
          deferral.mayDefer(isBatch, receivedBytes, idleMillis, nowMillis));
      awaitOutcome(call, serve(call));
      deferral.pauseIfAllMayWait(connection.loop(), nowMillis);
    }
  }

  private CompletableFuture<?> serve(AdmittedRequest call) {
    try {
      call.claim().start();
      SeenHistory seen = history.of(call);
      CompletableFuture<?> checked =
          CompletableFuture.allOf(call.reauthenticate(authenticator), seen.admit());
      if (call.route().isChange()) {
        call.hashContents();
        checked =
            CompletableFuture.allOf(
                checked,
                changes
                    .fence(
                        call.subject(),
                        connection.loop(),
                        () -> written == null && connection.isSurelyWaiting())
                    .thenAccept(call::fenced));
      }
      return checked.isDone()
          ? checked.thenCompose(_ -> serve(call, seen))
          : checked.thenComposeAsync(
              _ -> {
                if (written != null) {
                  throw Authenticator.cannotCheck();
                }
                return serve(call, seen);
              },
              connection.loop());
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<?> serve(AdmittedRequest call, SeenHistory seen) {
    CompletableFuture<?> outcome = call.route().endpoint().serve(call);
    return outcome
        .thenCompose(_ -> seen.afterReply(call.deadline().leftMillis()))
        .thenAccept(next -> mark = next)
        .thenCompose(_ -> outcome);
  }

  /** The claim lasts as long as the work does, even if the client has gone or has been refused. */
  private void awaitOutcome(AdmittedRequest call, CompletableFuture<?> outcome) {
    ScheduledFuture<?> deadline =
        connection.loop().schedule(() -> giveUp(call), call.deadline().leftMillis(), MILLISECONDS);
    outcome
        .exceptionallyCompose(failure -> onceAudited(call, failure))
        .whenCompleteAsync(
            (value, failure) -> {
              call.revision().ifPresent(this::tellRevision);
              if (failure == null) {
                call.timeline().ifPresent(this::tellTimeline);
                watermark =
                    switch (value) {
                      case Answer found -> Long.valueOf(found.watermark());
                      case Changes page -> Long.valueOf(page.watermark());
                      case null, default -> null;
                    };
                writeOnceLogged(call, answer(call, value), deadline);
              } else {
                deadline.cancel(false);
                call.claim().close();
                refuseWhenDue(failure);
              }
            },
            connection.loop());
  }

  private void writeOnceLogged(AdmittedRequest call, HttpReply reply, ScheduledFuture<?> deadline) {
    CompletableFuture<Boolean> logged = log(reply);
    Executor then = logged.isDone() ? Runnable::run : connection.loop();
    logged.thenAcceptAsync(
        isLogged -> {
          deadline.cancel(false);
          Future<Void> sent =
              isLogged
                  ? write(reply)
                  : refuse(
                      Refusal.unavailable(
                          "This node cannot write its question log, so it gives no answer. Ask another node."));
          sent.onComplete(_ -> call.claim().close());
        },
        then);
  }

  private CompletableFuture<Boolean> log(HttpReply reply) {
    AdmittedRequest asked = question;
    question = null;
    return watching.asked(asked, reply, watermark);
  }

  /** A job's progress moves while its revision stays, so no cache may go by that. */
  private void tellRevision(Revision revision) {
    if (written == null) {
      request
          .response()
          .putHeader(HttpHeaders.ETAG, revision.etag())
          .putHeader(HttpHeaders.CACHE_CONTROL, "no-store");
    }
  }

  private void tellTimeline(QuestionTimeline timeline) {
    if (written == null) {
      long totalMillis = Duration.ofNanos(System.nanoTime() - beganNanos).toMillis();
      request.response().putHeader(ServerTiming.HEADER, timeline.serverTiming(totalMillis));
    }
  }

  private void tellPhases(AdmittedRequest call, BatchAttempt saved, Object value) {
    if (written == null && !(value instanceof Preview)) {
      long uploadMillis = (call.deadline().startNanos() - beganNanos) / 1_000_000;
      long totalMillis = (System.nanoTime() - beganNanos) / 1_000_000;
      ServerTiming timing = watching.phases().record(saved.timeline(), uploadMillis, totalMillis);
      request.response().putHeader(ServerTiming.HEADER, timing.toString());
    }
  }

  private <T> CompletableFuture<T> onceAudited(AdmittedRequest call, Throwable failure) {
    boolean isForbidden =
        RpcException.cause(failure) instanceof Refusal refusal
            && refusal.code() == Code.FORBIDDEN
            && call.route().permission() != RoutePermission.OPEN;
    CompletableFuture<T> refused = CompletableFuture.failedFuture(failure);
    return isForbidden
        ? watching.forbidden(call.caller(), call.route()).thenCompose(_ -> refused)
        : refused;
  }

  private void giveUp(AdmittedRequest call) {
    refuse(Refusal.unavailable("The cluster gave no answer in time. Send it again, to any node."));
    // Work that never ends must not keep its memory for ever. A question's may only be queued.
    connection
        .loop()
        .schedule(
            call.claim()::close,
            limits.replyMillis() * (isBatch ? 1 : DEADLINES_UNTIL_LOST),
            MILLISECONDS);
  }

  private HttpReply answer(AdmittedRequest call, Object value) {
    try {
      LongConsumer reserve = bytes -> reserveReply(call, bytes);
      HttpReply reply =
          value instanceof HttpReply ready
              ? ready
              : HttpReply.json(call.route().status(), value, reserve);
      reserve.accept(reply.body().heldBytes());
      call.claim().shrinkTo(reply.body().heldBytes());
      if (attempt != null) {
        attempt.saved();
        tellPhases(call, attempt, value);
      }
      watching.served(
          tokenName, call.route(), value, Duration.ofNanos(System.nanoTime() - beganNanos));
      return reply;
    } catch (RuntimeException e) {
      return problem(e);
    }
  }

  /**
   * The reply's memory is held until the client has read it. A request that may have changed
   * something can no longer be refused, so without room it is left in doubt.
   */
  private void reserveReply(AdmittedRequest call, long bytes) {
    try {
      if (bytes > FREE_REPLY_BYTES) {
        call.claim().growTo(bytes);
      }
    } catch (Refusal noRoom) {
      if (call.route().onlyReads()) {
        throw noRoom;
      } else if (written == null) {
        throw Refusal.unavailable(
            "The request was served, but this node has no room for the reply. Send it again, to any node.");
      }
    }
  }

  private HttpReply problem(Throwable failure) {
    Refusal refusal = HttpReply.refusalFor(failure);
    if (written == null) {
      watching.refused(refusal.code());
      if (isBatch) {
        watching.refusedBatch(tokenName, refusal.code());
      }
      if (attempt != null) {
        attempt.refused(refusal.code());
      }
    }
    return byItem != null && hasEnded && refusal.code().isTemporary()
        ? byItem.reply(refusal).orElseGet(() -> dialect.refusal(refusal))
        : dialect.refusal(refusal);
  }

  /**
   * A sender that is refused at once comes straight back, and reading its body again takes the core
   * from the batches that were admitted. So backpressure on a batch is reported only after a delay,
   * during which the request holds no memory.
   */
  private void refuseWhenDue(Throwable why) {
    long tookMillis = waitedMillis + Duration.ofNanos(System.nanoTime() - beganNanos).toMillis();
    if (byItem != null
        && !hasEnded
        && RpcException.cause(why) instanceof Refusal early
        && early.code().isTemporary()) {
      abandon();
      dueAtEnd = why;
    } else if (isBatch
        && tookMillis < limits.backpressureDelayMillis()
        && RpcException.cause(why) instanceof Refusal refusal
        && refusal.code() == Code.BACKPRESSURE
        && !hasLongHead()) {
      abandon();
      connection
          .loop()
          .schedule(() -> refuse(why), limits.backpressureDelayMillis() - tookMillis, MILLISECONDS);
    } else {
      refuse(why);
    }
  }

  private Future<Void> refuse(Throwable why) {
    abandon();
    return write(problem(why));
  }

  private void refuseAndClose(RuntimeException why) {
    if (written == null) {
      request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    }
    refuse(why).onComplete(_ -> connection.closeSoon());
  }

  private Future<Void> write(HttpReply reply) {
    if (written == null) {
      mark.ifPresent(seen -> request.response().putHeader(Status.SEEN_HEADER, seen));
      written =
          connection.isOpen()
              ? reply.writeTo(request.response(), connection.loop())
              : Future.succeededFuture();
      written.onComplete(_ -> connection.replyWritten());
      if (reply.isCutShort()) {
        written.onComplete(_ -> connection.closeSoon());
      }
      log(reply);
    }
    return written;
  }
}
