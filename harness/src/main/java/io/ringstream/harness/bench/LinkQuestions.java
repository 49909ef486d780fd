package io.ringstream.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.harness.bench.BatchFeed.Ends;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Asks and times questions about the links. Entities are the ends of random links, so busy ones are
 * asked about as often as they occur. Any thread may call.
 */
final class LinkQuestions {
  private static final int ROWS = 100;
  private static final int SEARCH_ENTITIES = 10_000;

  private final Client client;
  private final List<Ends> sample;
  private final Map<String, List<Long>> microsByKind = new TreeMap<>();
  private final Map<String, Integer> counts = new TreeMap<>();

  LinkQuestions(Client client, List<Ends> sample) {
    this.client = client;
    this.sample = sample;
  }

  /** One question of each kind. */
  void askRound(RandomGenerator random) {
    firstRows("neighbors", entity(random));
    firstRows("links", entity(random));
    JsonNode found = time("search", Request.get("/v1/search").with("q", pattern(random)));
    count("search_gave_up", !found.path("complete").asBoolean() && size(found) < ROWS);
    nearPath(random);
    JsonNode far = path("path_any", entity(random), entity(random));
    count("path_any_connected", far.path("connected").asBoolean());
    count("path_any_shortest", far.path("shortest").asBoolean());
    Request reach = Request.get("/v1/reach").with("entity", entity(random));
    time("reach", reach.with("hops", 3).with("max_degree", 100));
  }

  void askConnected(RandomGenerator random) {
    Request request = Request.get("/v1/connected").with("a", entity(random));
    time("connected", request.with("b", entity(random)));
  }

  /** For each kind: how many were asked, and the median, 99th percentile and worst time in ms. */
  synchronized Map<String, Object> figures() {
    var figures = new LinkedHashMap<String, Object>();
    microsByKind.forEach(
        (kind, micros) -> {
          List<Long> ms = micros.stream().sorted().map(time -> (time + 500) / 1000).toList();
          int n = ms.size();
          figures.put(kind, List.of(n, ms.get(n / 2), ms.get(n * 99 / 100), ms.getLast()));
        });
    figures.putAll(counts);
    return figures;
  }

  /** Short and empty pages are followed, so this is the time until an analyst has the rows. */
  private void firstRows(String kind, String entity) {
    long startNanos = System.nanoTime();
    String cursor = "";
    for (int rows = 0; cursor != null && rows < ROWS; ) {
      Request request = Request.get("/v1/" + kind).with("entity", entity);
      JsonNode page = ask(request.with("limit", ROWS - rows).with("cursor", cursor));
      rows += page.path(kind).size();
      cursor = page.path("next").textValue();
    }
    record(kind, startNanos);
  }

  /** Between the ends of a random walk of up to four links. */
  private void nearPath(RandomGenerator random) {
    String a = entity(random);
    String b = a;
    for (int hops = random.nextInt(1, 5); hops > 0; hops--) {
      JsonNode links =
          ask(Request.get("/v1/links").with("entity", b).with("limit", ROWS)).path("links");
      JsonNode link = links.get(random.nextInt(links.size()));
      b = link.path(link.path("src").asText().equals(b) ? "dst" : "src").asText();
    }
    boolean proven = path("path_near", a, b).path("shortest").asBoolean();
    count("path_near_unproven", !proven);
    count("path_near_unproven_though_small", !proven && around(a) + around(b) < SEARCH_ENTITIES);
  }

  /** How many entities lie within two hops, up to the number that a search need not exceed. */
  private int around(String entity) {
    Request request = Request.get("/v1/reach").with("entity", entity);
    return size(ask(request.with("hops", 2).with("limit", SEARCH_ENTITIES)));
  }

  private JsonNode path(String kind, String a, String b) {
    return time(kind, Request.get("/v1/path").with("a", a).with("b", b));
  }

  /** The network of an address, the parent of a domain, or else most of a name. */
  private String pattern(RandomGenerator random) {
    String name = entity(random);
    if (random.nextBoolean() && name.matches(".*[:/]\\d+(\\.\\d+){3}")) {
      return name.replaceAll(".*[:/]", "") + "/24";
    }
    if (random.nextBoolean() && name.matches("domain:.*\\..*")) {
      return "*" + name.substring(name.indexOf('.'));
    }
    String bare = name.substring(name.indexOf(':') + 1);
    return bare.substring(0, random.nextInt(bare.length() / 4, bare.length()) + 1);
  }

  private String entity(RandomGenerator random) {
    Ends link = sample.get(random.nextInt(sample.size()));
    return random.nextBoolean() ? link.src() : link.dst();
  }

  private JsonNode time(String kind, Request request) {
    long startNanos = System.nanoTime();
    JsonNode answer = ask(request);
    record(kind, startNanos);
    return answer;
  }

  /** A refusal is counted, and the time that it costs too. */
  private JsonNode ask(Request request) {
    Reply reply = client.sendOnce(request);
    count("refused", !reply.isSuccess());
    return (reply.isSuccess() ? reply : client.send(request)).as(JsonNode.class);
  }

  private static int size(JsonNode answer) {
    return answer.path("entities").size();
  }

  private synchronized void record(String kind, long startNanos) {
    long micros = (System.nanoTime() - startNanos) / 1000;
    microsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(micros);
  }

  private synchronized void count(String what, boolean happened) {
    counts.merge(what, happened ? 1 : 0, Integer::sum);
  }
}
