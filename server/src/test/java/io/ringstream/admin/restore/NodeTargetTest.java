package io.ringstream.admin.restore;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.ringstream.api.Backup;
import io.ringstream.api.Json;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.FencingToken;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code ChangeFenceTest} shows what the controller does with these tokens. */
class NodeTargetTest {
  private final NodeTarget target =
      new NodeTarget(throwingTheFence(ClusterApi.class), "ann", new FencingToken("", 3, 7));

  @Test
  void everyChangeIsFencedUnderThePathOfItsSubject() {
    var watch = Json.MAPPER.convertValue(Map.of("a", List.of("x")), Watch.Definition.class);

    assertFenced("/v1/holds/x", () -> target.setHold("x", "true"));
    assertFenced("/v1/mutes/x", () -> target.mute(new Backup.Mute("x", "true", 0)));
    assertFenced("/v1/mappings/x", () -> target.setMapping("x", ""));
    assertFenced("/v1/assets", () -> target.setAssets(""));
    assertFenced("/v1/realms/x", () -> target.setRealm("x", "y"));
    assertFenced("/v1/views/x", () -> target.createView("x", new View.Definition("true", null)));
    assertFenced("/v1/webhook-prefixes", () -> target.setWebhookPrefixes(List.of()));
    assertFenced("/v1/watches/x", () -> target.setWatch("x", watch));
  }

  private static void assertFenced(String subject, Runnable change) {
    assertThatThrownBy(change::run).hasMessage(new FencingToken(subject, 3, 7).toString());
  }

  private static <T> T throwingTheFence(Class<T> service) {
    return Reflection.newProxy(
        service,
        (_, method, arguments) -> {
          if (arguments != null && arguments[arguments.length - 1] instanceof Author author) {
            throw new IllegalStateException(String.valueOf(author.fence()));
          }
          return throwingTheFence(method.getReturnType());
        });
  }
}
