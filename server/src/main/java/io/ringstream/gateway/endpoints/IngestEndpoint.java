package io.ringstream.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import io.ringstream.api.Token;
import io.ringstream.gateway.pipeline.CompiledFiles;
import io.ringstream.gateway.pipeline.IngestPipeline;
import io.ringstream.gateway.pipeline.Submission;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.QueryParameters;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.ingest.format.AgentBody;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.ingest.format.Naming;
import io.ringstream.ingest.format.ParseOptions;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.Mishap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/links}: reads its options, and hands its body to the pipeline. */
public final class IngestEndpoint implements AutoCloseable {
  public static final List<String> PARAMETERS =
      Stream.concat(
              Stream.of(
                  "format", "on_error", "tag", "sensor", "default_sensor", "extra", "dry_run"),
              Declarations.NAMES.stream())
          .toList();

  public static final List<String> AGENT_PARAMETERS =
      List.of(
          "format",
          "tag",
          "sensor",
          "default_sensor",
          "extra",
          Declarations.SITE,
          Declarations.TIME_ZONE,
          Declarations.COLUMNS,
          Declarations.REALM,
          Declarations.DEFAULT_FORMAT);

  private final ClusterApi cluster;
  private final IngestPipeline pipeline;
  private final CompiledFiles files;

  public IngestEndpoint(ClusterApi cluster, int parserThreads) {
    this.cluster = cluster;
    this.files = new CompiledFiles(cluster);
    this.pipeline = new IngestPipeline(cluster, parserThreads);
  }

  public CompletableFuture<?> save(AdmittedRequest call) {
    boolean isDryRun = call.query().isOn("dry_run", "true", "false");
    return submission(
            call, Objects.requireNonNullElse(call.query().optional("format"), "links"), null)
        .thenCompose(
            batch ->
                isDryRun
                    ? pipeline.preview(batch).thenApply(Object.class::cast)
                    : save(call, batch).thenApply(receipt -> notedForShipper(call, receipt)));
  }

  /** Saves what an agent sent. {@code defaultFormat} holds if the query names none. */
  public CompletableFuture<Receipt> saveEvents(
      AdmittedRequest call, String defaultFormat, @Nullable AgentBody agent) {
    cluster.requireMember();
    return submission(
            call, Objects.requireNonNullElse(call.query().optional("format"), defaultFormat), agent)
        .thenCompose(batch -> save(call, batch))
        .whenComplete(
            (receipt, failure) -> {
              if (failure == null) {
                noteUnheard(call, receipt, agent != null && agent.repliesByEvent());
              } else if (RpcException.cause(failure) instanceof Refusal refusal
                  && !refusal.code().isTemporary()) {
                note(call, Mishap.REFUSED, refusal.detail());
              }
            });
  }

  /** A sensor that does not number its batches is a shipper, which reads only the status code. */
  private Object notedForShipper(AdmittedRequest call, Receipt receipt) {
    if (call.producer() == null && !call.isFromAdmin()) {
      noteUnheard(call, receipt, false);
    }
    return receipt;
  }

  private void noteUnheard(AdmittedRequest call, Receipt receipt, boolean hearsOfEachFault) {
    if (!receipt.problems().isEmpty() && !hearsOfEachFault) {
      note(call, Mishap.UNREADABLE, receipt.problems().getFirst().detail() + ".");
    }
    if (!receipt.warnings().isEmpty()) {
      note(call, Mishap.DOUBTFUL, receipt.warnings().getFirst());
    }
  }

  private void note(AdmittedRequest call, Mishap mishap, String example) {
    cluster.ingestFiles().noteMishap(call.caller(), mishap, example);
  }

  /** Makes the status say that the caller's records wait for this fact. */
  public void noteMissing(AdmittedRequest call, SenderFact fact) {
    cluster.ingestFiles().noteMissing(call.caller(), fact);
  }

  /**
   * A shipper drops a batch that gets a 4xx, so a missing fact is a temporary refusal. Only a
   * program that numbers its batches is trusted to keep one, and to tell its user.
   */
  private CompletableFuture<Receipt> save(AdmittedRequest call, Submission batch) {
    return pipeline
        .save(batch)
        .exceptionallyCompose(
            failure -> {
              if (!(RpcException.cause(failure) instanceof Refusal refusal)) {
                return CompletableFuture.failedFuture(failure);
              }
              if (refusal.code() == Code.FORBIDDEN) {
                return confirmForbidden(batch, refusal);
              }
              Optional<SenderFact> missing = SenderFact.missingIn(refusal);
              boolean isShipper = batch.producer() == null;
              missing
                  .filter(_ -> isShipper || !call.isFromAdmin())
                  .ifPresent(fact -> noteMissing(call, fact));
              throw missing.isPresent() && isShipper
                  ? new Refusal(Code.UNAVAILABLE, refusal.detail(), refusal.where())
                  : refusal;
            });
  }

  /**
   * The query's format wins over an event's index or source type. Tables need a header, so they are
   * left out.
   */
  public Function<String, Optional<BodyFormat>> formatsOfEvents(
      AdmittedRequest call, String defaultName) {
    String stated = call.query().optional("format");
    return name ->
        files
            .format(Objects.requireNonNullElse(stated, name.isEmpty() ? defaultName : name))
            .filter(format -> format.isLog() || format == BodyFormat.LINKS);
  }

  /**
   * A link keeps the names that it is saved with. So before a log or a table is read, this node
   * makes sure that it has every confirmed change of the assets, mappings, realms and tokens.
   */
  private CompletableFuture<Submission> submission(
      AdmittedRequest call, String formatName, @Nullable AgentBody agent) {
    if (call.isMultipart()) {
      throw StrictDecoding.invalid(
          "Content-Type", "must not be multipart: send the file as the body");
    }
    long sequence = sequence(call);
    boolean needsSettings =
        agent != null
            || !BodyFormat.find(formatName).equals(Optional.of(BodyFormat.LINKS))
            || cluster
                .ingestFiles()
                .token(call.caller())
                .filter(IngestEndpoint::shapesLinks)
                .isPresent();
    return needsSettings
        ? cluster.ingestFiles().refresh().thenApply(_ -> batch(call, formatName, agent, sequence))
        : completedFuture(batch(call, formatName, agent, sequence));
  }

  /** Plain links of any other token do not wait for the controller, unless they are forbidden. */
  private static boolean shapesLinks(Token token) {
    Token.Limits limits = token.limits();
    return !token.stated(SenderFact.TIME_ZONE).isEmpty()
        || limits.sensorPrefix() != null
        || (limits.tags() != null && !limits.tags().isEmpty());
  }

  /** A 403 is final, so it must not rest on limits that have been changed. */
  private CompletableFuture<Receipt> confirmForbidden(Submission batch, Refusal refusal) {
    ParseOptions reading = batch.reading();
    return cluster
        .ingestFiles()
        .refresh()
        .thenApply(
            _ -> {
              Optional<Token> token = cluster.ingestFiles().token(reading.sender());
              throw token.filter(it -> !it.limits().equals(reading.limits())).isPresent()
                  ? Refusal.unavailable("The token's limits have just changed. Send it again.")
                  : refusal;
            });
  }

  private Submission batch(
      AdmittedRequest call, String formatName, @Nullable AgentBody agent, long sequence) {
    // The parser refuses an unknown name, after it has hashed the body to recognize a retry.
    BodyFormat format =
        files
            .format(formatName)
            .orElseGet(
                () ->
                    BodyFormat.mapped(
                        formatName,
                        () ->
                            files
                                .format(formatName)
                                .flatMap(BodyFormat::mappingText)
                                .orElseThrow(BodyFormat::unknown)));
    return new Submission(
        call.body(),
        call.header("Content-Encoding"),
        reading(call, format, agent != null),
        agent,
        call.sender(),
        call.producer(),
        sequence,
        Objects.requireNonNullElse(call.header("Prefer"), "").contains("handling=strict"),
        call.deadline(),
        call.attempt(),
        call.isDeferrable(),
        call.claim());
  }

  @Override
  public void close() {
    pipeline.close();
  }

  private ParseOptions reading(AdmittedRequest call, BodyFormat format, boolean skipErrors) {
    QueryParameters query = call.query();
    Optional<Token> token = cluster.ingestFiles().token(call.caller());
    return new ParseOptions(
        format,
        skipErrors || query.isOn("on_error", "skip", "fail"),
        Objects.requireNonNullElse(
            query.optional("default_sensor"), Objects.requireNonNullElse(call.producer(), "")),
        query.optional("sensor"),
        query.all("tag"),
        Set.copyOf(query.all("extra")),
        cluster.nowMillis(),
        call.caller(),
        token.map(Token::limits).orElse(call.limits()),
        Declarations.from(query::optional),
        call.isFromAdmin(),
        new Naming(
            token.map(Token::site).orElse(call.site()),
            token.map(Token::facts).orElse(Map.of()),
            cluster.realms().known(),
            files::assets,
            cluster.featureLevel()));
  }

  /**
   * Returns the batch's sequence number, which is zero and unused for a batch without a producer.
   */
  private static long sequence(AdmittedRequest call) {
    String digits = call.header(AdmittedRequest.SEQUENCE);
    if ((digits == null) != (call.producer() == null)) {
      throw StrictDecoding.invalid(
          AdmittedRequest.SEQUENCE,
          "and '" + AdmittedRequest.PRODUCER + "' go together: both or neither");
    }
    return digits == null
        ? 0
        : StrictDecoding.whole(AdmittedRequest.SEQUENCE, digits, 0, StrictDecoding.MAX_WHOLE);
  }
}
