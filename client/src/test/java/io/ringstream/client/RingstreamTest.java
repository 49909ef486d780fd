package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpServer;
import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.client.FakeNode.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class RingstreamTest {
  private static final Reply AT_7 = Reply.ok("{'watermark':7,'stale':false}");

  @Test
  void everyQuestionCarriesTheHighestWatermarkSeenSoFar() throws IOException {
    try (var node =
            replying(
                AT_7,
                revision(0),
                Reply.ok("{'state':'queued','scope':9}"),
                Reply.ok("{'watermark':12,'stale':false}"),
                AT_7);
        var cluster = Ringstream.connect(List.of(node.url()))) {
      cluster.summary();
      cluster.cut("c", "true");
      cluster.allowingStale().group("a b+&é");
      cluster.connected("a", "b");
      assertThat(node.lines())
          .containsExactly(
              "GET /v1/summary?min_watermark=0",
              "GET /v1/cuts/c?revision_only=true",
              "PUT /v1/cuts/c",
              "GET /v1/group?entity=a%20b%2B%26%C3%A9&min_watermark=9&allow_stale=true",
              "GET /v1/connected?a=a&b=b&min_watermark=12");
      assertThat(cluster.watermark()).isEqualTo(12);
    }
  }

  @Test
  void allTriesOfAChangeShareARevisionAndAKeyAndAConflictAfterDoubtIsFinal() throws IOException {
    long before = System.currentTimeMillis();
    try (var node = replying(revision(4), Reply.problem(503, "{}"), Reply.problem(412, "{}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      Refusal refusal = catchThrowableOfType(Refusal.class, () -> cluster.liftHold("h"));

      assertThat(refusal.code()).isEqualTo(Code.PRECONDITION_FAILED);
      assertThat(refusal.isInDoubt()).isTrue();
      assertThat(sent(node, "If-Match")).containsExactly("\"4\"", "\"4\"");
      assertThat(Set.copyOf(sent(node, "Idempotency-Key"))).hasSize(1);
      assertThat(sent(node, "Ringstream-Sent"))
          .hasSize(2)
          .allMatch(time -> Long.parseLong(time) >= before);
    }
  }

  @Test
  void aChangeThatStartsOverIsMadeFromWhatIsThereNow() throws IOException {
    try (var node =
            replying(
                revision(4),
                Reply.ok("{'tags':['typo']}"),
                Reply.problem(412, "{}"),
                revision(5),
                Reply.ok("{'tags':[]}"),
                Reply.ok("{'tags':['legal']}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      cluster.changeKnownTags(List.of("legal"), List.of());

      assertThat(node.heard.getLast().body()).isEqualTo("{\"tags\":[\"legal\"]}");
      assertThat(node.heard.getLast().headers().getFirst("If-Match")).isEqualTo("\"5\"");
    }
  }

  @Test
  void aChangeThatSurelyHadNoEffectStartsOverAfterAConflict() throws IOException {
    try (var node =
            replying(
                revision(4), Reply.problem(412, "{}"), revision(5), Reply.ok("{'tokens':[]}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      cluster.tokens().limit("t", Token.Limits.NONE);

      assertThat(node.lines())
          .startsWith("GET /v1/tokens/t?revision_only=true", "PUT /v1/token-limits/t");
      assertThat(sent(node, "If-Match")).containsExactly("\"4\"", "\"5\"");
    }
  }

  @Test
  void aWatermarkCountsWhicheverReplyShowsIt() throws IOException {
    try (var node =
            replying(
                Reply.ok("{'whole':true,'watermark':1}"),
                Reply.ok("{'watermark':2,'would_drop':0,'exact':true}"),
                Reply.ok("{'cuts':[{'state':'done','scope':1,'watermark':3}]}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      cluster.status();
      assertThat(cluster.watermark()).isEqualTo(1);
      cluster.dryRun("true");
      assertThat(cluster.watermark()).isEqualTo(2);
      cluster.cuts().list();
      assertThat(cluster.watermark()).isEqualTo(3);
    }
  }

  @Test
  void aReaderOfAlertsIsToldOfAGapAndOfANumberThatWasNeverGiven() throws IOException {
    var gaps = new ArrayList<Watches.Gap>();
    try (var node =
            replying(
                Reply.ok("{'alerts':[{'number':9,'watermark':1}],'oldest':9,'newest':9}"),
                Reply.ok("{'alerts':[],'oldest':1,'newest':2}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      assertThatThrownBy(() -> cluster.watches().follow(3, _ -> {}, gaps::add))
          .hasMessageContaining("There is no alert 9");
    }
    assertThat(gaps).containsExactly(new Watches.Gap(4, 8));
  }

  @Test
  void aReplyThatKeepsArrivingMayTakeLongerThanOneTry() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            for (int part = 0; part < 30; part++) {
              exchange.getResponseBody().write(" ".repeat(32 << 10).getBytes(UTF_8));
              exchange.getResponseBody().flush();
              LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
            exchange.getResponseBody().write(AT_7.body().getBytes(UTF_8));
          }
        });
    node.start();
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    try (var cluster =
        Ringstream.at(List.of(url))
            .replyLimit(Duration.ofSeconds(2))
            .timeout(Duration.ofSeconds(10))
            .connect()) {
      assertThat(cluster.summary().watermark()).isEqualTo(7);
    } finally {
      node.stop(0);
    }
  }

  @Test
  void laterPagesStayAtTheWatermarkOfTheFirst() throws IOException {
    try (var node = replying(Reply.ok("{'watermark':7,'stale':false,'next':'c1'}"), AT_7);
        var cluster = Ringstream.connect(List.of(node.url()))) {
      Answer.Members first = cluster.members("a", 2);
      cluster.require(50);
      cluster.membersAfter(first, "a", 2);
      assertThat(node.lines().getLast())
          .isEqualTo("GET /v1/members?entity=a&limit=2&cursor=c1&min_watermark=7");
    }
  }

  @Test
  void waitsAsLongAsRetryAfterSays() throws IOException {
    var busy = new Reply(429, Map.of("Retry-After", "1"), Reply.problem(429, "{}").body());
    try (var node = replying(busy, AT_7);
        var cluster = Ringstream.connect(List.of(node.url()))) {
      cluster.summary();
      assertThat(Duration.ofNanos(node.heard.get(1).atNanos() - node.heard.get(0).atNanos()))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }
  }

  @Test
  void silentNodeIsTriedOnceAndThenShunned() throws IOException {
    try (var paused =
            new FakeNode(
                _ -> {
                  new CountDownLatch(1).await();
                  return AT_7;
                });
        var well = new FakeNode(_ -> AT_7);
        var cluster =
            Ringstream.at(List.of(paused.url(), well.url()))
                .replyLimit(Duration.ofSeconds(2))
                .connect()) {
      for (int question = 0; question < 6; question++) {
        assertThat(cluster.summary().watermark()).isEqualTo(7);
      }
      assertThat(paused.heard).hasSize(1);
    }
  }

  @Test
  void nodeThatSaysItIsSlowIsBelievedAndThenAvoided() throws IOException {
    var marked = new Reply(200, Map.of("Ringstream-Slow", "true"), AT_7.body());
    try (var slow = new FakeNode(_ -> marked);
        var well = new FakeNode(_ -> AT_7);
        var cluster = Ringstream.connect(List.of(slow.url(), well.url()))) {
      for (int question = 0; question < 6; question++) {
        assertThat(cluster.summary().watermark()).isEqualTo(7);
      }
      assertThat(slow.heard).hasSize(1);
      assertThat(well.heard).hasSize(5);
    }
  }

  @Test
  void shunnedNodeGetsOneChanceWhenItsTimeIsUp() {
    var dead = URI.create("http://dead");
    var well = URI.create("http://well");
    var rotation = new NodeSelector(List.of(dead, well));
    rotation.shun(dead, 0);
    long later = NodeSelector.SHUNNED_FOR.toNanos();
    assertThat(
            List.of(
                rotation.next(later),
                rotation.next(later),
                rotation.next(later),
                rotation.next(later)))
        .containsOnlyOnce(dead);
    rotation.replied(dead);
    assertThat(List.of(rotation.next(later), rotation.next(later))).contains(dead, well);
  }

  @Test
  void lastingRefusalIsThrownAtOnceAndSaysWhere() throws IOException {
    var bad = Reply.problem(422, "{'code':'invalid_predicate','detail':'No.','column':4}");
    try (var node = replying(bad, Reply.problem(403, "{'code':'forbidden'}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      Refusal refusal = catchThrowableOfType(Refusal.class, () -> cluster.dryRun("1 +"));
      assertThat(refusal.code()).isEqualTo(Code.INVALID_PREDICATE);
      assertThat(refusal.detail()).isEqualTo("No.");
      assertThat(refusal.where()).isEqualTo(Map.of("column", 4));
      assertThat(catchThrowableOfType(Refusal.class, cluster::summary).code())
          .isEqualTo(Code.FORBIDDEN);
      assertThat(node.heard).hasSize(2);
    }
  }

  @Test
  void proxysErrorPageIsTriedAgainUntilTimeoutEnds() throws IOException {
    var retries = new ArrayList<Refusal>();
    try (var node = new FakeNode(_ -> Reply.foreign(502, "<html>"));
        var cluster =
            Ringstream.at(List.of(node.url()))
                .timeout(Duration.ofSeconds(2))
                .onRetry(retries::add)
                .connect()) {
      assertThatThrownBy(cluster::status).hasMessageContaining("HTTP 502");
      assertThat(retries).isNotEmpty().hasSize(node.heard.size() - 1);
    }
  }

  @Test
  void tokenMayComeWithTheLineBreakOfItsFile() throws IOException {
    try (var node = replying(AT_7);
        var cluster = Ringstream.at(List.of(node.url())).token("secret\n").connect()) {
      assertThat(cluster.summary().watermark()).isEqualTo(7);
    }
  }

  @Test
  void jobsAreFollowedToTheirEndWithTheToken() throws IOException {
    try (var node =
            replying(
                revision(0),
                Reply.ok("{'state':'queued','scope':3}"),
                Reply.ok("{'state':'running','scope':3}"),
                Reply.ok("{'state':'done','scope':3,'watermark':8}"),
                Reply.ok("{'taggings':[{'id':'t'}]}"));
        var cluster = Ringstream.at(List.of(node.url())).token("secret").connect()) {
      cluster.tag("t", "incident-7", "true");
      var states = new ArrayList<Job.State>();
      cluster.taggings().await("t", job -> states.add(job.state()));
      assertThat(states).containsExactly(Job.State.RUNNING, Job.State.DONE);
      assertThat(cluster.watermark()).isEqualTo(8);
      assertThat(cluster.taggings().list()).extracting(Job::id).containsExactly("t");
      assertThat(node.heard.get(1).body()).contains("\"tag\":\"incident-7\"", "\"where\":\"true\"");
      assertThat(node.heard)
          .allMatch(heard -> heard.headers().getFirst("Authorization").equals("Bearer secret"));
    }
  }

  @Test
  void policiesKeepTheirKindBothWays() throws IOException {
    var policy = new Policy.Aging(50, List.of("incident-7"), 604_800L);
    try (var node =
            new FakeNode(
                put ->
                    put.body().isEmpty()
                        ? revision(0)
                        : Reply.ok("{'policies':{'p':" + put.body() + "}}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      assertThat(cluster.setPolicy("p", policy)).isEqualTo(Map.of("p", policy));
    }
  }

  private static Reply revision(int number) {
    return Reply.ok("{'etag':'\\'" + number + "\\''}");
  }

  private static List<String> sent(FakeNode node, String header) {
    return node.heard.stream()
        .flatMap(heard -> heard.headers().getOrDefault(header, List.of()).stream())
        .toList();
  }

  private static FakeNode replying(Reply... replies) throws IOException {
    var left = new ArrayDeque<>(List.of(replies));
    return new FakeNode(_ -> left.remove());
  }
}
