package io.ringstream.gateway.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RawBodyTest {
  private final Random random = new Random(1);

  @Test
  void bodiesThatUseEachOthersBlocksKeepTheirOwnBytes() throws IOException {
    byte[] unread = {};
    var earlier = new RawBody();
    for (int turn = 0; turn < 200; turn++) {
      byte[] sent = new byte[random.nextInt(50_000)];
      random.nextBytes(sent);
      RawBody body = inPieces(sent);

      int wanted = random.nextBoolean() ? unread.length : unread.length / 2;
      assertThat(earlier.readNBytes(wanted)).isEqualTo(Arrays.copyOf(unread, wanted));
      earlier.close();
      earlier.close();
      assertThat(earlier.heldBytes()).isZero();

      assertThat(body.heldBytes()).isEqualTo(sent.length);
      assertThat(body.readNBytes(sent.length / 2)).isEqualTo(Arrays.copyOf(sent, sent.length / 2));
      unread = Arrays.copyOfRange(sent, sent.length / 2, sent.length);
      earlier = body;
    }
  }

  private RawBody inPieces(byte[] bytes) {
    var body = new RawBody();
    for (int at = 0; at < bytes.length; ) {
      int length = Math.min(bytes.length - at, random.nextInt(1 << random.nextInt(16)));
      body.append(ByteBuffer.wrap(bytes, at, length));
      at += length;
    }
    return body;
  }
}
