package io.ringstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.GraphExport;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportWatermarkTest {
  @Test
  void theClientKeepsTheWatermarkOfAnExport() {
    var export =
        new GraphExport(
            "e",
            "file:///lake",
            null,
            GraphExport.Format.CSV,
            GraphExport.State.DONE,
            "desk",
            9L,
            2L,
            "c",
            null);

    assertThat(Replies.watermarkOf(export)).isEqualTo(9);
    assertThat(Replies.watermarkOf(new GraphExport.Listing(List.of(export)))).isEqualTo(9);
  }
}
