package io.ringstream.ring.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.Stage;
import io.ringstream.forest.WindowBundleBuilder;
import io.ringstream.forest.journal.JournalOffset;
import io.ringstream.forest.journal.StageJournal;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import io.ringstream.ring.protocol.TakeoverMessages.StageInput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StageBuilderTest {
  private static final int NAMES = 500;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Host> hosts = new ArrayList<>();
  private @TempDir Path folder;
  private long links;

  private record Host(StageJournal journal, Stage stage, StageBuilder builder) {
    byte[] journalBytes() {
      return journal.read(JournalOffset.EMPTY, journal.end().bytes(), 1 << 20).bytes();
    }
  }

  @AfterEach
  void close() {
    for (Host host : hosts) {
      host.stage().close();
      host.journal().close();
    }
  }

  /** Cursors and paths point into the journal, and listings into the snapshot points. */
  @Test
  void aStageThatIsFedAgainIsTheSameThoughTheFirstWasAskedAndGotInputsTwice() {
    Host first = host();
    var inputs = new ArrayList<StageInput>();
    for (int sequence = 0; sequence < 100; sequence++) {
      boolean isPart = sequence % 5 == 0;
      var input = new StageInput(sequence, List.of(bundle()), isPart, false, sequence % 5 == 2);
      inputs.add(input);
      first.builder().apply(input, null);
      first.builder().apply(inputs.get(random.nextInt(inputs.size())), null);
      first.stage().pass(name(random.nextInt(NAMES)));
      first.stage().reader();
    }

    Host second = host();
    inputs.forEach(input -> second.builder().apply(input, null));

    assertThat(second.journalBytes()).isNotEmpty().isEqualTo(first.journalBytes());
    assertThat(second.stage().stats()).isEqualTo(first.stage().stats());
    assertThat(second.stage().mark()).isEqualTo(first.stage().mark());
    for (int name = 0; name < NAMES; name++) {
      assertThat(second.stage().pass(name(name))).isEqualTo(first.stage().pass(name(name)));
    }
  }

  @Test
  void aRoundThatALostHeadSentOnlyInPartLeavesNothing() {
    Host host = host();
    host.builder().apply(new StageInput(0, List.of(bundle()), true, false, false), null);

    host.builder().dropParts();
    host.builder().apply(new StageInput(1L << 32, List.of(), false, false, false), null);

    assertThat(host.stage().stats().blocks()).isZero();
  }

  private Host host() {
    var journal = new StageJournal(folder.resolve(hosts.size() + ".journal"));
    journal.keep(JournalOffset.EMPTY);
    var stage = new Stage(0, 2 * NAMES, journal);
    hosts.add(new Host(journal, stage, new StageBuilder(stage)));
    return hosts.getLast();
  }

  private byte[] bundle() {
    var bundle = new WindowBundleBuilder();
    for (int join = 0; join < 4; join++) {
      bundle.join(anySet(bundle), anySet(bundle), LinkAddress.of(0, links++));
    }
    int grown = anySet(bundle);
    long[] address = {LinkAddress.of(0, links++)};
    bundle.growth(grown, random.nextLong(), random.nextLong(), address, 0, 1);
    return bundle.finish();
  }

  private int anySet(WindowBundleBuilder bundle) {
    Label label = name(random.nextInt(NAMES)).label();
    return bundle.set(label.high(), label.low(), 2, label.high(), label.low());
  }

  private static EntityLookup name(int number) {
    var bits = new SplittableRandom(number);
    return EntityLookup.of(new Label(bits.nextLong(), bits.nextLong()));
  }
}
