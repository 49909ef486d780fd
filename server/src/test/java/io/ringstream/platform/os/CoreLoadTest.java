package io.ringstream.platform.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreLoadTest {
  @TempDir Path proc;

  @Test
  void countsStolenTimeButNotLowPriorityOrTheCoresOfOthers() throws IOException {
    Files.createDirectory(proc.resolve("self"));
    Files.writeString(proc.resolve("self/status"), "Name:\tjava\nCpus_allowed_list:\t1-2,10\n");
    writeStat("0 0 0 0 0 0 0 0 0 0", "0 0 0 0 0 0 0 0 0 0");
    var load = new CoreLoad(proc);

    writeStat("100 0 0 0 0 0 0 0 0 0", "20 30 5 10 5 1 4 25 20 0");

    assertThat(load.sample()).isEqualTo(new CoreLoad.Shares(55, 25));
    assertThat(load.sample()).as("when no time has passed").isEqualTo(CoreLoad.Shares.NONE);
  }

  @Test
  void aSystemThatDoesNotSayCountsAsIdle() {
    assertThat(new CoreLoad(proc).sample()).isEqualTo(CoreLoad.Shares.NONE);
  }

  private void writeStat(String others, String own) throws IOException {
    Files.writeString(
        proc.resolve("stat"),
        "cpu  %1$s\ncpu0 %1$s\ncpu1 %2$s\ncpu2 %2$s\ncpu3 %1$s\ncpu10 %2$s\nctxt 7\n"
            .formatted(others, own));
  }
}
