package io.ringstream.query.stages;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Changes;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.controller.protocol.ChangeMessages.StoredStep;
import io.ringstream.controller.protocol.ChangeMessages.StoredSteps;
import io.ringstream.forest.ChangedGroup;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import io.ringstream.service.ReplyMemory;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Listings get on although a full page of their links is larger than a node's memory. */
class ManyTagsTest {
  private static final int LINKS = 1_000;
  private static final long ROOM_BYTES = 40 << 20;
  private static final List<String> TAGS =
      IntStream.range(0, Link.MAX_TAGS_AFTER_TAGGINGS).mapToObj("%0128d"::formatted).toList();

  private final TinyRing ring =
      new TinyRing(
          300,
          IntStream.rangeClosed(1, LINKS)
              .mapToObj(i -> new Link("e" + i / 7, "e" + i, Instant.EPOCH, "", TAGS))
              .toList(),
          List.of());

  @Test
  void aTreeComesWholeInShorterPages() throws IOException {
    try (ring) {
      var pages = new ArrayList<>(List.of(ring.await(lister().first(ring.sight("e0")))));
      while (pages.getLast().next() != null) {
        pages.add(ring.await(lister().next(pages.getLast().next(), Freshness.FRESH)));
      }

      assertThat(pages.stream().map(Answer.Tree::members).flatMap(List::stream))
          .hasSize(LINKS + 1)
          .doesNotHaveDuplicates();
      assertThat(pages.stream().flatMap(page -> page.links().stream()).map(Link::dst))
          .hasSize(LINKS)
          .doesNotHaveDuplicates();
      assertThat(pages.getLast().links()).allMatch(link -> link.tags().equals(TAGS));
    }
  }

  @Test
  void aStepThatIsTooLongKeepsItsMergeAndCountsWhatItOmits() throws IOException {
    try (ring) {
      List<ChangedGroup> groups = new ArrayList<>(newGroups(LINKS - 1));
      var was = List.of(earlier(1), earlier(2));
      groups.add(new ChangedGroup(new Label(1, 0), 2, was, List.of(LinkAddress.of(0, LINKS - 1))));

      Changes.Step step = page(step(0, groups)).steps().getFirst();

      assertThat(step.groups().size() + step.omitted()).isEqualTo(LINKS);
      assertThat(step.groups().getLast().was()).hasSize(2);
      assertThat(step.groups()).allMatch(group -> group.links().getFirst().tags().equals(TAGS));
    }
  }

  @Test
  void aLaterStepThatIsTooLongWaitsForTheNextPage() throws IOException {
    try (ring) {
      Changes page = page(step(0, newGroups(1)), step(1, newGroups(LINKS)));

      assertThat(page.steps()).extracting(Changes.Step::omitted).containsExactly(0L);
      assertThat(page.watermark()).isEqualTo(1);
    }
  }

  private Changes page(StoredStep... steps) {
    var stored = new StoredSteps(List.of(steps), steps.length, TinyRing.WATERMARK, 1);
    return ring.await(ChangeReader.page(reader(), stored, 0, 1, Integer.MAX_VALUE));
  }

  private GroupMemberLister lister() {
    return new GroupMemberLister(reader(), "e0", 2_000, true, Long.MAX_VALUE);
  }

  private StageAndShardReader reader() {
    ring.memory = new ReplyMemory(bytes -> assertThat(bytes).isLessThan(ROOM_BYTES));
    return ring.queryContext();
  }

  private static StoredStep step(long from, List<ChangedGroup> groups) {
    return new StoredStep(from, from + 1, null, ChangedGroup.encode(groups), 0);
  }

  private static List<ChangedGroup> newGroups(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> new ChangedGroup(new Label(0, i), 2, List.of(), List.of(LinkAddress.of(0, i))))
        .toList();
  }

  private static ChangedGroup.Earlier earlier(int id) {
    return new ChangedGroup.Earlier(new Label(2, id), 1);
  }
}
