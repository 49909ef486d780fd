package io.ringstream.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.PageIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The backup has two shards of five pages, and each page has ten links. */
class LinkRestoreTest {
  private record Sent(int node, long offset, CompletableFuture<Boolean> reply) {}

  private final Set<Integer> nodes = new TreeSet<>(Set.of(0, 1));
  private final List<Sent> sent = new ArrayList<>();
  private long nowMillis;

  @Test
  void progressStopsAtTheFirstPageThatIsNotSaved() {
    PageQueue pages = pagesAfter(0);
    LinkRestore restore = restoreOf(pages);
    restore.advance();
    assertThat(sent).extracting(Sent::node).containsExactly(0, 1, 0, 1, 0, 1, 0, 1);

    Sent slow = sent.remove(2);
    saveAll(restore);
    assertThat(pages.savedLinks()).isEqualTo(20);
    assertThat(pages.isDone()).isFalse();

    slow.reply().complete(true);
    restore.advance();
    assertThat(pages.savedLinks()).isEqualTo(100);
    assertThat(pages.isDone()).isTrue();
  }

  @Test
  void theNextRunnerGivesThePagesTheSameOffsets() {
    restoreOf(pagesAfter(70)).advance();

    assertThat(sent).extracting(Sent::offset).containsExactly(70L, 80L, 90L);
  }

  @Test
  void theOtherNodesTakeThePagesOfASilentOne() {
    PageQueue pages = pagesAfter(0);
    LinkRestore restore = restoreOf(pages);
    restore.advance();

    nodes.remove(1);
    sent.removeIf(load -> load.node() == 1);
    saveAll(restore);

    assertThat(pages.isDone()).isTrue();
    assertThat(sent).extracting(Sent::offset).doesNotHaveDuplicates().hasSize(10);
  }

  @Test
  void anOutageIsWaitedForButLastingDamageIsNot() {
    nodes.remove(1);
    LinkRestore restore = restoreOf(pagesAfter(90));
    for (int i = 0; i < 10; i++) {
      failNext(restore, Refusal.unavailable("The store is down."));
    }
    assertThat(restore.trouble()).isEqualTo("Node 0: The store is down.");

    var damage = new Refusal(Code.CONFLICT, "The file is damaged.");
    failNext(restore, damage);
    failNext(restore, damage);
    assertThatThrownBy(() -> failNext(restore, damage)).hasMessage("Node 0: The file is damaged.");
  }

  private void failNext(LinkRestore restore, Refusal why) {
    nowMillis += 1_000;
    restore.advance();
    sent.getLast().reply().completeExceptionally(why);
    restore.advance();
  }

  private void saveAll(LinkRestore restore) {
    for (int i = 0; i < sent.size(); i++) {
      sent.get(i).reply().complete(true);
      restore.advance();
    }
  }

  private LinkRestore restoreOf(PageQueue pages) {
    return new LinkRestore(
        pages,
        () -> nodes,
        (node, page) -> {
          sent.add(new Sent(node, page.offset(), new CompletableFuture<>()));
          return sent.getLast().reply();
        },
        () -> nowMillis);
  }

  private static PageQueue pagesAfter(long savedLinks) {
    var shard = new BackupManifest.Shard("index", 50, 0, 0, 0);
    var page = new PageIndex.Entry("page", 0, 12, 12, 0, 10, null, 0);
    return new PageQueue(List.of(shard, shard), _ -> Collections.nCopies(5, page), savedLinks);
  }
}
