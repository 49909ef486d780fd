package io.ringstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.client.FakeNode.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ForeignRepliesTest {
  private static final List<Reply> FOREIGN =
      List.of(
          Reply.foreign(200, "{'status':'maintenance'}"),
          Reply.foreign(200, "null"),
          Reply.foreign(202, ""),
          Reply.foreign(302, ""),
          Reply.foreign(404, "{'code':'not_found'}"),
          Reply.foreign(409, "<html>Conflict</html>"),
          Reply.foreign(422, "{'detail':'Blocked by policy.'}"));

  @Test
  void replyThatNoNodeGaveLeavesEveryKindOfRequestInDoubt() throws IOException {
    for (Reply reply : FOREIGN) {
      try (var proxy =
              new FakeNode(
                  heard ->
                      heard.line().contains("revision_only") ? Reply.ok("{'etag':'0'}") : reply);
          var cluster = Ringstream.at(List.of(proxy.url())).timeout(Duration.ZERO).connect()) {
        List<Runnable> requests =
            List.of(
                () -> cluster.save("p", 0, new byte[1], BodyOptions.LINKS),
                () -> cluster.connected("a", "b"),
                () -> cluster.cut("c", "true"),
                () -> cluster.setHold("h", "true"),
                () -> cluster.dryRun("true"),
                () -> cluster.watches().names("w"),
                () -> cluster.cuts().list(),
                cluster::status);
        for (Runnable request : requests) {
          Refusal refusal = catchThrowableOfType(Refusal.class, request::run);
          assertThat(refusal).as("after %s", reply).isNotNull();
          assertThat(refusal.code()).as("after %s", reply).isEqualTo(Code.UNAVAILABLE);
          assertThat(refusal.isInDoubt()).isTrue();
        }
      }
    }
  }

  @Test
  void newerNodesCodeIsNeverTakenForOneThatSaysABatchIsSaved() throws IOException {
    try (var node = new FakeNode(_ -> Reply.problem(409, "{'code':'of_a_later_version'}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      assertThat(catchThrowableOfType(Refusal.class, cluster::status).code())
          .isEqualTo(Code.CONFLICT);
    }
  }

  @Test
  void nameWithoutUtf8IsNotSentAsAnother() throws IOException {
    try (var node = new FakeNode(_ -> Reply.ok("{'watermark':1,'stale':false}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      assertThatIllegalArgumentException().isThrownBy(() -> cluster.group("host:\ud800"));
    }
  }
}
