package io.ringstream.shard.store;

import io.ringstream.platform.disk.Tampering;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The fuzzer's checks, on a fixed sample of inputs and without its agent. */
class TamperedFilesTest {
  private final FileFuzzer fuzzer = new FileFuzzer();

  @Test
  void noTamperingBreaksTheSegmentReader() throws IOException {
    for (byte[] edits : Tampering.samples()) {
      fuzzer.segment(edits);
    }
  }

  @Test
  void noTamperingBreaksTheJournalReader() throws IOException {
    for (byte[] edits : Tampering.samples()) {
      fuzzer.journal(edits);
    }
  }

  @Test
  void noTamperingBreaksTheCheckedFileReader() throws IOException {
    for (byte[] edits : Tampering.samples()) {
      fuzzer.checked(edits);
    }
  }
}
