package io.ringstream.gateway.agents;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.api.Token;
import io.ringstream.gateway.FakeCluster;
import io.ringstream.gateway.FakeIngestFiles;
import io.ringstream.gateway.RawHttpClient.Response;
import io.ringstream.gateway.admission.GatewayFixture;
import io.ringstream.model.Chunks;
import io.ringstream.platform.codec.FeatureLevels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each generated record describes one link, perhaps in a damaged or unexpected way. On every route
 * it must end as saved, waiting or reported. Only Beats is trusted to read more than the status
 * code.
 */
class EveryRecordIsAccountedForTest extends GatewayFixture {
  private static final int REQUESTS = 300;
  private static final String SECRET = FakeCluster.SECRETS.get(Token.Role.SENSOR);

  enum Route {
    BULK_OF_BEATS,
    BULK_OF_UNKNOWN_SENDER,
    BULK_OF_FLUENT_BIT,
    COLLECTOR,
    RAW,
    LINKS
  }

  enum End {
    SAVED,
    WAITING,
    REPORTED
  }

  /** A record with places for its client's address and its time. */
  private record Shape(String format, String text) {}

  private static final List<Shape> SHAPES =
      List.of(
          new Shape(
              "zeek", "{'ts':'TIME','_path':'ssh','id.orig_h':'FROM','id.resp_h':'10.9.9.9'}"),
          new Shape(
              "zeek", "{'ts':'TIME','id.orig_h':'FROM','id.resp_h':'10.9.9.9','proto':'tcp'}"),
          new Shape("zeek", "{'ts':'TIME','id.orig_h':'FROM','uri':'/','host':{'name':'ids'}}"),
          new Shape("zeek", "TIME\tCab\tFROM\t5000\t10.9.9.9\t22\ttcp\t-\t1.5"),
          new Shape(
              "suricata",
              "{'timestamp':'TIME','event_type':'flow','src_ip':'FROM','dest_ip':'10.9.9.9'}"),
          new Shape(
              "ecs",
              "{'@timestamp':'TIME','source':{'ip':'FROM'},'destination':{'ip':'10.9.9.9'}}"),
          new Shape(
              "ocsf",
              "{'class_uid':4001,'time':'TIME','src_endpoint':{'ip':'FROM'},'dst_endpoint':{'ip':'10.9.9.9'}}"),
          new Shape("cef", "CEF:0|a|b|1|1|x|1|rt=TIME src=FROM dst=10.9.9.9"),
          new Shape(
              "vpcflow", "2 1 eni-1 FROM 10.9.9.9 5000 22 6 9 9 1767225600 1767225660 ACCEPT OK"),
          new Shape(
              "windows",
              "{'EventID':4624,'Hostname':'pc1','EventTime':'TIME','TargetUserName':'ann','IpAddress':'FROM'}"),
          new Shape(
              "okta",
              "{'eventType':'user.session.start','published':'TIME','outcome':{'result':'SUCCESS'},'actor':{'alternateId':'ann'},'client':{'ipAddress':'FROM'}}"),
          new Shape(
              "entra",
              "{'createdDateTime':'TIME','userPrincipalName':'ann','status':{'errorCode':0},'ipAddress':'FROM'}"),
          new Shape(
              "cloudtrail",
              "{'eventSource':'s3','eventTime':'TIME','eventName':'Get','userIdentity':{'arn':'arn:a'},'sourceIPAddress':'FROM'}"),
          new Shape("links", "{'src':'host:FROM','dst':'b','time':'TIME'}"),
          new Shape("vpn", "{'a':'host:FROM','b':'x','ts':'TIME'}"),
          new Shape("vpn", "{'a':'host:FROM','b':'x','timestamp':'TIME','event_type':'up'}"),
          new Shape("vpn", "{'a':'host:FROM','b':'x','@timestamp':'TIME','user':{'name':'ann'}}"),
          new Shape("vpn", "{'a':'host:FROM','b':'x','message':'the tunnel is up'}"));

  private static final List<String> ADDRESSES =
      List.of("%s", "%s", "%s", "%s:5000", "[%s]", "%s.7");
  private static final List<String> TIMES =
      List.of("2026-01-01T00:00:00Z", "1767225600", "1767225600", "2026-01-01 00:00:00", "noon");
  private static final List<String> FACTS =
      List.of(
          "time_zone=UTC",
          "columns=default%3Bts,uid,id.orig_h,-,id.resp_h,id.resp_p,proto,service,duration");

  @ParameterizedTest
  @EnumSource
  void everyRecordEndsAsSavedWaitingOrReported(Route route) throws IOException {
    cluster.featureLevel = FeatureLevels.FOURTH;
    start();
    var random = new Random(route.name().hashCode());
    var seen = EnumSet.noneOf(End.class);
    for (int request = 0; request < REQUESTS; request++) {
      seen.addAll(sendSome(route, random));
    }
    assertThat(seen).containsExactly(End.values());
  }

  /** One record of the request is the odd one, so that no other's report can cover for it. */
  private List<End> sendSome(Route route, Random random) throws IOException {
    Shape shape = pick(SHAPES, random);
    boolean isPlain = route == Route.RAW || route == Route.LINKS;
    String name = isPlain || random.nextBoolean() ? shape.format() : "logs";
    var query = new ArrayList<>(FACTS.stream().filter(_ -> random.nextBoolean()).toList());
    if (!isPlain && random.nextBoolean()) {
      query.add("default_format=vpn");
    }
    String odd = fill(shape, pick(ADDRESSES, random).formatted("10.0.0.1"), pick(TIMES, random));
    String neighbour =
        isPlain
            ? fill(shape, "10.0.0.2", TIMES.getFirst())
            : fill(SHAPES.getFirst(), "10.0.0.2", TIMES.getFirst());
    boolean isWrapped = !isPlain && (!odd.startsWith("{") || random.nextBoolean());
    String event = isWrapped ? text(Map.of("@timestamp", TIMES.getFirst(), "log", odd)) : odd;

    cluster.batches.clear();
    List<String> status = ((FakeIngestFiles) cluster.ingestFiles()).warnings;
    status.clear();
    Response reply = send(route, name, query, event, neighbour);

    boolean isSaved =
        savedLinks().stream().anyMatch(it -> (it.src() + it.dst()).contains("10.0.0.1"));
    int code =
        route == Route.BULK_OF_BEATS && reply.status() == 200
            ? reply.json().at("/items/0/index/status").asInt()
            : reply.status();
    var ends = new ArrayList<End>();
    if (isSaved) {
      ends.add(End.SAVED);
    }
    if (code == 429 || code == 503) {
      ends.add(End.WAITING);
    } else if (code >= 400 || !status.isEmpty()) {
      ends.add(End.REPORTED);
    }
    assertThat(ends)
        .as("%s as %s with %s got %s", event, name, query, reply.json())
        .isNotEmpty()
        .isNotEqualTo(List.of(End.SAVED, End.WAITING));
    return ends;
  }

  private Response send(Route route, String name, List<String> query, String event, String other)
      throws IOException {
    String facts = query.stream().map(it -> "&" + it).collect(joining());
    String bulk =
        "{\"index\":{\"_index\":\"%s\"}}\n%s\n{\"index\":{}}\n%s\n".formatted(name, event, other);
    String bulkPath = "/_bulk?sensor=s" + facts;
    return switch (route) {
      case BULK_OF_BEATS -> post(bulkPath, bulk, "Elastic-filebeat/9.1.0");
      case BULK_OF_UNKNOWN_SENDER -> post(bulkPath, bulk, "syslog-ng 3.38.1");
      case BULK_OF_FLUENT_BIT -> post(bulkPath, bulk, "Fluent-Bit");
      case COLLECTOR ->
          post(
              "/services/collector?sensor=s" + facts,
              "{\"sourcetype\":\"%s\",\"event\":%s}{\"event\":%s}".formatted(name, event, other),
              "any");
      case RAW ->
          post("/services/collector/raw?sourcetype=" + name + facts, event + "\n" + other, "any");
      case LINKS ->
          post("/v1/links?on_error=skip&format=" + name + facts, event + "\n" + other, "any");
    };
  }

  private Response post(String target, String body, String agent) throws IOException {
    try (var client = connect()) {
      return client.bearing(SECRET).call("POST " + target, body, "User-Agent: " + agent);
    }
  }

  private List<Link> savedLinks() {
    return cluster.batches.stream()
        .flatMap(batch -> batch.chunks().stream())
        .flatMap(chunk -> Chunks.linksOf(chunk).stream())
        .toList();
  }

  private static String fill(Shape shape, String address, String time) {
    return shape.text().replace('\'', '"').replace("FROM", address).replace("TIME", time);
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String text(Object value) {
    return Json.MAPPER.valueToTree(value).toString();
  }
}
