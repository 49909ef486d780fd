package io.ringstream.gateway.agents;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.request.Dialect;
import io.ringstream.gateway.request.ReplyBody;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BulkReplyTest {
  @Test
  void aRefusalOfManyItemsHoldsOneSliceAtATime() {
    var refusal = new Refusal(Code.BACKPRESSURE, "Not now.", Map.of("items", 50_000));

    ReplyBody body = new LibraryDialect(Dialect.NATIVE, true).reply(refusal).orElseThrow().body();

    assertThat(body.length()).isGreaterThan(5 << 20);
    assertThat(body.heldBytes()).isZero();
    assertThat(body.slices()).toIterable().allMatch(it -> it.capacity() <= ReplyBody.SLICE_BYTES);
  }
}
