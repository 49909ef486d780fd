package io.ringstream.platform.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.ringstream.platform.disk.NewerFormatException;
import io.ringstream.platform.rpc.EncodedMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CborCodecTest {
  sealed interface State {}

  @JsonTypeName("Done")
  record Finished(@JsonProperty("at") long watermark) implements State {}

  @StoredFormat
  @JsonIgnoreProperties("retired")
  record Job(
      State state,
      long count,
      String text,
      List<Long> list,
      Set<Long> set,
      Map<String, Long> map,
      @Nullable String note,
      @Nullable List<Long> extras) {}

  private static final List<Object> DONE = List.of("Done", Map.of("at", 7));

  @Test
  void olderDataGivesDefaultsForNewFieldsAndMayHoldRetiredOnes() {
    byte[] old = CborCodec.encode(Map.of("state", DONE, "retired", List.of(Map.of("host", 1))));

    var expected = new Job(new Finished(7), 0, "", List.of(), Set.of(), Map.of(), null, null);
    assertThat(CborCodec.decodeStored(old, Job.class)).isEqualTo(expected);
    assertThat(CborCodec.decodeStored(CborCodec.encode(expected), Job.class)).isEqualTo(expected);
  }

  @Test
  void anUnknownFieldOrTypeIsRefusedAndIsNotTakenForDamage() {
    byte[] field = CborCodec.encode(Map.of("state", DONE, "links", List.of(1)));
    byte[] type = CborCodec.encode(Map.of("state", List.of("Paused", Map.of())));

    assertThatThrownBy(() -> CborCodec.decodeStored(field, Job.class))
        .isInstanceOf(NewerFormatException.class)
        .hasMessageContaining("the field links");
    assertThatThrownBy(() -> CborCodec.decodeStored(type, Job.class))
        .isInstanceOf(NewerFormatException.class)
        .hasMessageContaining("the type Paused");
    assertThatThrownBy(() -> EncodedMessage.of(field).decode(Job.class))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
