package io.ringstream.client;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.ringstream.api.Alert;
import io.ringstream.api.Answer;
import io.ringstream.api.Backup;
import io.ringstream.api.Changes;
import io.ringstream.api.Code;
import io.ringstream.api.DryRun;
import io.ringstream.api.GraphExport;
import io.ringstream.api.Job;
import io.ringstream.api.Json;
import io.ringstream.api.NewLinks;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.api.Watch;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Tells a node's replies from those of a proxy or of another service at its address. Only a node's
 * own reply is an acknowledgement, an answer or a final refusal. Any other leaves the outcome
 * unknown.
 */
final class Replies {
  private static final Set<String> STANDARD = Set.of("type", "title", "status", "code", "detail");
  private static final ObjectReader READER =
      Json.MAPPER.reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** For a code of a newer node. None of these says anything about a batch or its links. */
  private static final List<Code> GENERAL_CODES =
      List.of(
          Code.UNAUTHENTICATED,
          Code.FORBIDDEN,
          Code.NOT_FOUND,
          Code.CONFLICT,
          Code.TOO_LARGE,
          Code.INVALID_REQUEST,
          Code.BACKPRESSURE);

  private Replies() {}

  /** Reads the body of a 2xx reply. Empty if it lacks what a node of any version puts in it. */
  static <T> Optional<T> result(byte[] body, Class<T> type) {
    JsonNode members = parse(body);
    try {
      T result = members.isObject() ? Json.MAPPER.treeToValue(members, type) : null;
      return Optional.ofNullable(result).filter(read -> isComplete(read, members));
    } catch (IOException otherShape) {
      return Optional.empty();
    }
  }

  /** Reads any other reply. Empty unless it is a node's problem, with its code and status. */
  static Optional<Refusal> refusal(int status, byte[] body) {
    JsonNode problem = parse(body);
    if (!problem.path("code").isTextual() || problem.path("status").intValue() != status) {
      return Optional.empty();
    }
    String name = problem.path("code").asText();
    boolean hasNodesType = problem.path("type").asText().equals("about:blank");
    Map<String, Object> where = Json.MAPPER.convertValue(problem, new TypeReference<>() {});
    where.keySet().removeAll(STANDARD);
    where.values().removeIf(Objects::isNull);
    String detail = problem.path("detail").asText("The reply was HTTP " + status + ".");
    return Arrays.stream(Code.values())
        .filter(known -> known.name().equalsIgnoreCase(name))
        .findFirst()
        .or(() -> GENERAL_CODES.stream().filter(code -> code.status() == status).findFirst())
        .filter(code -> hasNodesType && code.status() == status)
        .map(code -> new Refusal(code, detail, where));
  }

  /** The highest watermark that a reply shows, or 0. */
  static long watermarkOf(Object result) {
    return switch (result) {
      case Answer answer -> answer.watermark();
      case ViewScope.Reply reply -> reply.members().path("watermark").longValue();
      case Receipt receipt -> receipt.watermark();
      case Status status -> status.watermark();
      case DryRun dryRun -> dryRun.watermark();
      case Backup backup -> backup.watermark();
      case Job job -> Objects.requireNonNullElse(job.watermark(), job.scope());
      case Jobs.Listing all -> all.jobs().stream().mapToLong(Replies::watermarkOf).max().orElse(0);
      case Alert.Page page -> page.alerts().stream().mapToLong(Alert::watermark).max().orElse(0);
      // Its own watermark may only repeat what the caller passed.
      case Changes page -> page.steps().stream().mapToLong(Changes.Step::to).max().orElse(0);
      case NewLinks page -> Objects.requireNonNullElse(page.watermark(), 0L);
      case GraphExport export -> Objects.requireNonNullElse(export.watermark(), 0L);
      case GraphExport.Listing all ->
          all.exports().stream().mapToLong(Replies::watermarkOf).max().orElse(0);
      default -> 0;
    };
  }

  private static boolean isComplete(Object result, JsonNode members) {
    boolean hasWatermark = members.path("watermark").isIntegralNumber();
    return switch (result) {
      case Receipt _ -> hasWatermark && members.path("links").isIntegralNumber();
      case Answer _ -> hasWatermark && members.path("stale").isBoolean();
      case ViewScope.Reply _ -> hasWatermark && members.path("view_now").isTextual();
      case Job _ -> members.hasNonNull("state") && members.path("scope").isIntegralNumber();
      case Watch.Definition it -> members.has("a") || it.groupOf() != null || it.minSize() != null;
      default -> hasFirstComponent(result, members);
    };
  }

  /** Every other reply is a record that begins with what was asked for. */
  private static boolean hasFirstComponent(Object result, JsonNode members) {
    RecordComponent first = result.getClass().getRecordComponents()[0];
    if (first.getType().isPrimitive()) {
      return members.hasNonNull(first.getName());
    }
    try {
      return first.getAccessor().invoke(result) != null;
    } catch (ReflectiveOperationException bug) {
      throw new IllegalStateException(bug);
    }
  }

  private static JsonNode parse(byte[] body) {
    try {
      return READER.readTree(body);
    } catch (IOException notJson) {
      return MissingNode.getInstance();
    }
  }
}
