package io.ringstream.platform.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EncodedMessageTest {
  record Cargo(String name, byte[] small, List<byte[]> large) {}

  @Test
  void longArraysCrossTheWireBesideTheirRecordHoweverTheBytesArrive() {
    var cargo = new Cargo("a", bytes(10), List.of(bytes(5_000), bytes(0), bytes(300_000)));
    EncodedMessage sent = EncodedMessage.encode(cargo);
    assertThat(sent.loads()).containsExactly(cargo.large().getFirst(), cargo.large().getLast());

    var reader = new Frame.Reader();
    reader.allowLargeFrames();
    var frames = new ArrayList<Frame>();
    for (ByteBuffer part : new Frame(Frame.Kind.REQUEST, 7, "Cargo", sent).encode()) {
      for (int at = 0; at < part.limit(); at += 9) {
        Optional.ofNullable(reader.read(part.slice(at, Math.min(9, part.limit() - at))))
            .ifPresent(frames::add);
      }
    }

    assertThat(frames).hasSize(1);
    assertThat(frames.getFirst().message().decode(Cargo.class))
        .usingRecursiveComparison()
        .isEqualTo(cargo);
  }

  @Test
  void aRecordThatNamesAMissingLoadIsRefused() {
    EncodedMessage sent = EncodedMessage.encode(new Cargo("a", bytes(5_000), List.of()));

    assertThatThrownBy(() -> EncodedMessage.of(sent.record()).decode(Cargo.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aStrangerCannotPileUpLoads() {
    var reader = new Frame.Reader();

    assertThatThrownBy(
            () -> {
              for (int load = 0; load < 100; load++) {
                Stream.of(new Frame(Frame.Kind.LOAD, 0, "", new byte[0]).encode())
                    .forEach(reader::read);
              }
            })
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }
}
