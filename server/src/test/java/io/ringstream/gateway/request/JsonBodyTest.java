package io.ringstream.gateway.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Watch;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonBodyTest {
  @Test
  void aLongBodyClaimsMoreMemoryOnlyOnceItHasMoreValuesThanTwoListsAndTheirTimes() {
    assertThat(claimsFor(3 * Watch.MAX_NAMES)).containsExactly(3 * Watch.MAX_NAMES);
    assertThat(claimsFor(4 * Watch.MAX_NAMES))
        .containsExactly(3 * Watch.MAX_NAMES, 7 * Watch.MAX_NAMES);
  }

  private static List<Integer> claimsFor(int values) {
    String body = "{\"a\":[" + "\"x\",".repeat(values - 1) + "\"x\"]}";
    var claims = new ArrayList<Integer>();
    JsonBody.readLong(new ByteArrayInputStream(body.getBytes(UTF_8)), claims::add);
    return claims;
  }
}
