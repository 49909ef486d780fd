package io.ringstream.gateway.request;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.FakeProvider;
import io.ringstream.gateway.RawHttpClient;
import io.ringstream.gateway.RawHttpClient.Response;
import io.ringstream.gateway.admission.GatewayFixture;
import io.ringstream.service.Author;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Holds {@code docs/openapi.yaml} to the server, by sending the file's own examples. */
class OpenApiTest extends GatewayFixture {
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  /** The ids of what the fake cluster lists. It finds everything else under any id. */
  private static final Map<String, String> KNOWN_IDS =
      Map.of(
          "/v1/mappings/{id}",
          "vpn",
          "/v1/realms/{id}",
          "corp.example",
          "/v1/holds/{id}",
          "h",
          "/v1/policies/{id}",
          "full",
          "/v1/tokens/{id}",
          "admin",
          "/v1/nodes/{id}",
          "0");

  private static JsonNode file;
  private RawHttpClient wire;
  @AutoClose private FakeProvider provider;

  private record Operation(String method, String path, JsonNode spec) {
    Stream<JsonNode> parameters(String place) {
      return spec.path("parameters")
          .valueStream()
          .map(OpenApiTest::resolve)
          .filter(parameter -> parameter.path("in").asText().equals(place));
    }

    /** The first media type of its request, or a missing node. */
    JsonNode body() {
      JsonNode content = spec.at("/requestBody/content");
      return content.valueStream().findFirst().orElse(content);
    }

    String example() {
      String query =
          parameters("query")
              .filter(parameter -> parameter.path("required").asBoolean())
              .map(given -> given.path("name").asText() + "=" + given.path("example").asText())
              .collect(joining("&"));
      return method + " " + path.replace("{id}", KNOWN_IDS.getOrDefault(path, "52")) + "?" + query;
    }
  }

  private record Outline(String method, String path, Set<String> parameters, boolean body) {}

  @BeforeAll
  static void readFile() throws IOException {
    file = new YAMLMapper().readTree(Path.of("../docs/openapi.yaml").toFile());
    // Clients must allow for new fields, but here an undocumented one is a failure.
    file.at("/components/schemas").properties().stream()
        .filter(schema -> schema.getValue().has("properties") && !schema.getKey().equals("Answer"))
        .forEach(schema -> ((ObjectNode) schema.getValue()).put("unevaluatedProperties", false));
  }

  @BeforeEach
  void open() throws IOException {
    start();
    wire = connect();
    provider = new FakeProvider();
    cluster.signOn().set(provider.settings(), "hush", Author.cluster("test")).join();
  }

  @Test
  void theFileAndTheServerHaveTheSameOperationsAndParameters() {
    List<Outline> served =
        gateway.routes().all().stream()
            .map(
                route ->
                    new Outline(
                        route.method().name(),
                        route.path(),
                        Set.copyOf(route.parameters()),
                        route.takesBody()))
            .toList();

    assertThat(operations().stream().map(OpenApiTest::outline))
        .containsExactlyInAnyOrderElementsOf(served);
  }

  @Test
  void everyExampleSucceedsWithTheReplyDescribed() throws IOException {
    for (Operation operation : operations()) {
      if (!operation.body().isMissingNode()) {
        assertFits(operation.body().path("example"), operation.body().path("schema"));
      }
      Response reply = sendExample(operation);

      if (operation.path().equals("/v1/restore/backup")) {
        assertThat(reply.json().path("detail").asText()).contains("Upgrade the command");
      } else {
        assertThat(reply.status()).as("%s: %s", operation.example(), reply).isLessThan(300);
      }
      assertDescribed(operation, reply);
    }
  }

  @Test
  void everyQuestionAboutAViewSaysItsNow() throws IOException {
    List<Operation> questions =
        operations().stream()
            .filter(operation -> outline(operation).parameters().contains("min_watermark"))
            .toList();
    assertThat(questions).isNotEmpty();
    for (Operation question : questions) {
      Response reply =
          wire.call(
              question.example() + "&view=lateral", question.body().path("example").toString());
      assertThat(reply.json().path("view_now").asText())
          .as("%s", reply)
          .isEqualTo("2027-01-08T06:00:00Z");
      assertDescribed(question, reply);
    }
  }

  @Test
  void aReceiptWithSkippedRecordsIsDescribed() throws IOException {
    Response reply = wire.call("POST /v1/links?on_error=skip", LINK + "{}\n");

    assertThat(reply.json().path("problems")).isNotEmpty();
    assertFits(reply.json(), file.at("/components/schemas/Receipt"));
  }

  @Test
  void everyOperationsRefusalsAreDescribed() throws IOException {
    for (Operation operation : operations()) {
      assertDescribed(operation, wire.call(operation.example() + "&unknown=1", ""));
      if (!operation.body().isMissingNode()) {
        assertDescribed(operation, wire.call(operation.example(), "{broken"));
        assertDescribed(
            operation, connect().head(operation.example(), "Content-Length: 99999999").read());
      }
      for (Code code : List.of(Code.BACKPRESSURE, Code.UNAVAILABLE)) {
        cluster.gate = CompletableFuture.failedFuture(new Refusal(code, "Not now."));
        assertDescribed(operation, sendExample(operation));
      }
    }
  }

  @Test
  void everyCodeMakesAProblemAsDescribed() throws IOException {
    JsonNode problem = file.at("/components/schemas/Problem");
    assertThat(problem.at("/properties/code/enum")).hasSize(Code.values().length);
    for (Code code : Code.values()) {
      cluster.gate = CompletableFuture.failedFuture(new Refusal(code, "No.", Map.of("line", 3)));
      Response reply = wire.get("/v1/summary");

      assertThat(reply.status()).isEqualTo(code.status());
      assertFits(reply.json(), problem);
    }
    assertFits(wire.call("PUT /v1/summary", "").json(), problem);
  }

  private Response sendExample(Operation operation) throws IOException {
    String[] headers =
        operation
            .parameters("header")
            .filter(header -> header.path("required").asBoolean())
            .map(header -> header.path("name").asText() + ": " + header.path("example").asText())
            .toArray(String[]::new);
    JsonNode body = operation.body().path("example");
    String text = body.isTextual() ? body.asText() : body.toString();
    return wire.call(
        operation.example(), text.replace("https://id.example", provider.issuer()), headers);
  }

  private static void assertDescribed(Operation operation, Response reply) {
    JsonNode response = resolve(operation.spec().at("/responses/" + reply.status()));
    JsonNode content = response.path("content").path(reply.headers().get("Content-Type"));

    assertThat(content.has("schema")).as("%s describes %s", operation.example(), reply).isTrue();
    assertFits(reply.json(), content.path("schema"));
    assertThat(reply.headers().containsKey("Retry-After"))
        .isEqualTo(response.path("headers").has("Retry-After"));
  }

  private static void assertFits(JsonNode value, JsonNode schema) {
    ObjectNode whole = schema.deepCopy();
    whole.set("$defs", file.at("/components/schemas"));
    String standalone = whole.toString().replace("#/components/schemas/", "#/$defs/");
    assertThat(SCHEMAS.getSchema(standalone).validate(value)).as("faults of %s", value).isEmpty();
  }

  private static List<Operation> operations() {
    List<Operation> all = new ArrayList<>();
    for (var path : file.path("paths").properties()) {
      for (var method : path.getValue().properties()) {
        all.add(
            new Operation(
                method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue()));
      }
    }
    return all;
  }

  private static Outline outline(Operation operation) {
    Set<String> parameters =
        operation.parameters("query").map(known -> known.path("name").asText()).collect(toSet());
    return new Outline(
        operation.method(), operation.path(), parameters, !operation.body().isMissingNode());
  }

  private static JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? file.at(node.path("$ref").asText().substring(1)) : node;
  }
}
