package io.ringstream.shard.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class MaterializedTagsTest {
  /** A copy of 350 long tags for each of 4,096 sets would fill a node's heap. */
  @Test
  void allSetsOfTagsShareOneCopyOfAnAddedTag() {
    Chunk stored = Chunks.of(List.of(tagged("flow-1"), tagged("flow-2")));
    var rows = new BitSet();
    rows.set(0, 2);

    List<List<String>> sets = MaterializedTags.add(stored, rows, 7, "case").tagSets();

    assertThat(sets).hasSize(2);
    assertThat(sets.getFirst().getLast()).isEqualTo("7 case").isSameAs(sets.getLast().getLast());
  }

  private static Link tagged(String tag) {
    return new Link("a", "b", Instant.EPOCH, "s", List.of(tag));
  }
}
