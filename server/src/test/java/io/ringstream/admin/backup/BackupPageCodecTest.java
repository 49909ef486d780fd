package io.ringstream.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.model.Chunks;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupPageCodecTest {
  private static final Instant NOW = Instant.parse("2026-05-05T05:05:05Z");
  private static final Link LINK =
      new Link(
          "a", "b", Instant.EPOCH, "s-1", List.of("t"), "dns", "branch-7", NOW.minusSeconds(99));

  @Test
  void linksOfABackupOfVersion1CountAsReceivedAtTheRestore() {
    byte[] page = BackupPageCodec.encode(List.of(Chunks.OF_VERSION_0));

    assertThat(Chunks.linksOf(BackupPageCodec.decode(page, NOW.toEpochMilli()).getFirst()))
        .containsExactly(
            new Link("a", "b", Instant.ofEpochMilli(7), "s", List.of("t"), "", "", NOW));
  }

  @Test
  void aSensorOrTagThatNoSenderCouldHaveGivenIsRefused() {
    String tooLong = "x".repeat(129);
    for (Link link :
        List.of(
            new Link("a", "b", Instant.EPOCH, tooLong, List.of()),
            new Link("a", "b", Instant.EPOCH, "", List.of(tooLong)),
            new Link("a", "b", Instant.EPOCH, "", List.of(), "x".repeat(65)),
            new Link("a", "b", Instant.EPOCH, "", List.of(), "", tooLong, NOW))) {
      byte[] page = BackupPageCodec.encode(List.of(Chunks.pack(List.of(link))));

      assertThatThrownBy(() -> BackupPageCodec.decode(page, NOW.toEpochMilli()))
          .isInstanceOf(Refusal.class);
    }
  }

  @Test
  void whateverAByteIsChangedToAPageIsRefusedOrGivesLinksThatCanBeRead() {
    byte[] sound = BackupPageCodec.encode(List.of(Chunks.pack(List.of(LINK))));
    assertThat(BackupPageCodec.decode(sound, NOW.toEpochMilli()).getFirst().unpack().link(0))
        .isEqualTo(LINK);

    for (int at = 0; at < sound.length; at++) {
      for (int value : new int[] {0, 1, 2, 4, 0x7f, 0x80, 0xff}) {
        byte[] changed = sound.clone();
        changed[at] = (byte) value;
        try {
          BackupPageCodec.decode(changed, NOW.toEpochMilli())
              .forEach(chunk -> assertThat(chunk.unpack().link(0).src()).isNotEmpty());
        } catch (Refusal refusal) {
          assertThat(refusal.code()).isEqualTo(Code.INVALID_REQUEST);
        }
      }
    }
  }
}
