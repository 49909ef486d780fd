package io.ringstream.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.gateway.admission.BoundedAcceptChannel;
import io.ringstream.gateway.admission.DeferralPolicy;
import io.ringstream.gateway.admission.EventLoopPriorityBoost;
import io.ringstream.gateway.admission.GatewayLimits;
import io.ringstream.gateway.audit.QuestionLog;
import io.ringstream.gateway.endpoints.IngestEndpoint;
import io.ringstream.gateway.request.Authenticator;
import io.ringstream.gateway.signon.SessionChecker;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.os.ThreadPriorities;
import io.ringstream.platform.rpc.TlsContexts;
import io.ringstream.service.ClusterApi;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP server. */
public final class Gateway implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

  private static final int ACCEPT_BACKLOG = 4096;

  static {
    // Neither is needed, and Vert.x has no other way to leave them out.
    System.setProperty("vertx.disableDnsResolver", "true");
    System.setProperty("vertx.disableWebsockets", "true");
  }

  private final GatewayLimits limits;
  private final Authenticator authenticator;
  private final ChangeGate changes;
  private final HistoryGate history;
  private final AdmissionControl admission;
  private final ClusterApi.RefusedBatches refusedBatches;
  private final IngestEndpoint ingest;
  private final MonitoringEndpoints watching;
  private final Routes routes;
  private final AgentRoutes agents;
  private final ConnectionLimiter connections;
  private final SessionChecker sessions;
  private final Vertx vertx;
  private final DeferralPolicy deferral = new DeferralPolicy();
  private final ConsoleFileServer console = new ConsoleFileServer();
  private final EventLoopPriorityBoost priorityBoost =
      new EventLoopPriorityBoost(ThreadPriorities::goFirst);

  private Gateway(
      ClusterApi cluster,
      GatewayLimits limits,
      @Nullable TlsContexts tls,
      Counters counters,
      @Nullable QuestionLog questions) {
    this.limits = limits;
    this.admission = new AdmissionControl(limits);
    this.refusedBatches = cluster.refusedBatches();
    this.ingest = new IngestEndpoint(cluster, limits.parsers());
    this.watching = new MonitoringEndpoints(cluster, counters, questions);
    this.authenticator = new Authenticator(cluster.tokens(), watching::forbiddenByRole);
    this.changes = new ChangeGate(cluster, System::nanoTime);
    this.history = new HistoryGate(cluster);
    this.routes = new Routes(cluster, ingest, watching);
    this.agents = new AgentRoutes(ingest, watching);
    this.connections = new ConnectionLimiter(limits.connections(), tls, priorityBoost::crowded);
    this.sessions = new SessionChecker(cluster.signOn());
    this.vertx =
        Vertx.builder()
            .with(vertxOptions())
            .withTransport(BoundedAcceptChannel.transport(limits.sockets()))
            .build();
  }

  /**
   * Returns once the node's HTTP port is open.
   *
   * @throws StartupException if it cannot be
   */
  public static Gateway start(
      NodeConfig config,
      @Nullable TlsContexts tls,
      ClusterApi cluster,
      Counters counters,
      @Nullable QuestionLog questions) {
    return start(
        config.listen(),
        config.self().httpPort(),
        tls,
        GatewayLimits.of(config.budget(), tls != null).withParsers(config.cores().count()),
        cluster,
        counters,
        questions);
  }

  public static Gateway start(
      String host,
      int port,
      @Nullable TlsContexts tls,
      GatewayLimits limits,
      ClusterApi cluster,
      Counters counters,
      @Nullable QuestionLog questions) {
    Gateway gateway = new Gateway(cluster, limits, tls, counters, questions);
    try {
      gateway.listen(host, port);
      gateway.sessions.start();
      return gateway;
    } catch (CompletionException e) {
      gateway.close();
      throw cannotListen(host, port, e.getCause() == null ? e : e.getCause());
    }
  }

  /**
   * Lets a node stop before it founds a cluster at an address that it cannot use.
   *
   * @throws StartupException if the node's HTTP port is taken
   */
  public static void requireFreePort(NodeConfig config) {
    try (var socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(config.listen(), config.self().httpPort()));
    } catch (IOException e) {
      throw cannotListen(config.listen(), config.self().httpPort(), e);
    }
  }

  private static StartupException cannotListen(String host, int port, Throwable cause) {
    return new StartupException(
        "Cannot listen on %s port %d (%s): free that port, or give this node another address."
            .formatted(host, port, cause.getMessage()));
  }

  /** The memory that requests hold at this moment. */
  public long heldBytes() {
    return admission.heldBytes();
  }

  public Executor eventLoop() {
    return task -> vertx.runOnContext(_ -> task.run());
  }

  public Routes routes() {
    return routes;
  }

  /** Drops all connections. Clients send what was under way again, as after any failure. */
  @Override
  public void close() {
    vertx
        .close()
        .toCompletionStage()
        .toCompletableFuture()
        .completeOnTimeout(null, 5, SECONDS)
        .join();
    ingest.close();
    sessions.close();
  }

  private void listen(String host, int port) {
    vertx.runOnContext(_ -> priorityBoost.started());
    tickLater();
    vertx
        .createHttpServer(serverOptions())
        .connectionHandler(connections::accept)
        .requestHandler(this::begin)
        .invalidRequestHandler(this::begin)
        .exceptionHandler(failure -> LOG.debug("A client's connection failed", failure))
        .listen(port, host)
        .toCompletionStage()
        .toCompletableFuture()
        .join();
    vertx.runOnContext(
        _ -> {
          changes.start();
          tickChangesLater();
        });
  }

  private void tickChangesLater() {
    vertx.setTimer(
        ChangeGate.TICK_MILLIS,
        _ -> {
          tickChangesLater();
          changes.tick();
        });
  }

  /** Not a periodic timer, whose missed ticks would come in a burst before any socket is read. */
  private void tickLater() {
    vertx.setTimer(
        limits.tickMillis(),
        _ -> {
          tickLater();
          priorityBoost.tick();
          connections.tick();
        });
  }

  private void begin(HttpServerRequest request) {
    ClientConnection connection = connections.find(request.connection());
    if (connection != null) {
      watching.warnIfSlow(request);
      HttpExchange exchange =
          new HttpExchange(
              request, connection, limits, authenticator, changes, history, watching, deferral);
      AgentRoutes.Match agent = agents.find(request);
      if (connection.requestBegan(exchange)
          && !watching.probe(request, exchange)
          && (agent != null || !console.serve(request, exchange, connection))) {
        exchange.begin(routes, agent, admission, refusedBatches);
      }
    }
  }

  private static VertxOptions vertxOptions() {
    return new VertxOptions()
        .setEventLoopPoolSize(1)
        .setWorkerPoolSize(1)
        .setInternalBlockingPoolSize(1)
        .setMaxEventLoopExecuteTime(SECONDS.toNanos(10))
        .setBlockedThreadCheckInterval(SECONDS.toMillis(10))
        .setFileSystemOptions(
            new FileSystemOptions()
                .setClassPathResolvingEnabled(false)
                .setFileCachingEnabled(false));
  }

  private static HttpServerOptions serverOptions() {
    return new HttpServerOptions()
        .setHttp2ClearTextEnabled(false)
        .setPerFrameWebSocketCompressionSupported(false)
        .setPerMessageWebSocketCompressionSupported(false)
        .setAcceptBacklog(ACCEPT_BACKLOG);
  }
}
