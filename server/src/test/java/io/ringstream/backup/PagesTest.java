package io.ringstream.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.link.Chunks;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class PagesTest {
  private static final Link LINK = new Link("a", "b", Instant.EPOCH, "s-1", List.of("t"));

  @Test
  void aSensorOrTagThatNoSenderCouldHaveGivenIsRefused() {
    String tooLong = "x".repeat(129);
    for (Link link :
        List.of(
            new Link("a", "b", Instant.EPOCH, tooLong, List.of()),
            new Link("a", "b", Instant.EPOCH, "", List.of(tooLong)))) {
      byte[] page = Pages.encode(List.of(Chunks.pack(List.of(link))));

      assertThatThrownBy(() -> Pages.decode(page)).isInstanceOf(Refusal.class);
    }
  }

  @Test
  void whateverAByteIsChangedToAPageIsRefusedOrGivesLinksThatCanBeRead() {
    byte[] sound = Pages.encode(List.of(Chunks.pack(List.of(LINK))));
    assertThat(Pages.decode(sound).getFirst().unpack().link(0)).isEqualTo(LINK);

    for (int at = 0; at < sound.length; at++) {
      for (int value : new int[] {0, 1, 2, 4, 0x7f, 0x80, 0xff}) {
        byte[] changed = sound.clone();
        changed[at] = (byte) value;
        try {
          Pages.decode(changed)
              .forEach(chunk -> assertThat(chunk.unpack().link(0).src()).isNotEmpty());
        } catch (Refusal refusal) {
          assertThat(refusal.code()).isEqualTo(Code.INVALID_REQUEST);
        }
      }
    }
  }
}
