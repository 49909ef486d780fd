package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Every merge that the feed still has can be reached, in a real browser. */
class ConsoleOlderMergesIT extends ConsoleFixture {
  private static final String ROWS = "[aria-label=Merges] tbody tr";

  /** Each batch is in a step before the next is sent. */
  @BeforeAll
  void merge() {
    client.save(lines(150, i -> line("a" + i, "b" + i) + line("c" + i, "d" + i)));
    awaitStepWith("2 new");
    client.save(lines(150, i -> line("b" + i, "c" + i)));
    awaitStepWith("2 + 2");
    client.save(line("a0", "newcomer"));
    awaitStepWith("newcomer");
  }

  @Test
  void theRowsOfOneStepGoOnOnTheNextPage() {
    open("#/merges");
    var seen = new HashSet<>(awaitRows(100));

    browser.click("#next-page");

    seen.addAll(awaitRows(50));
    assertThat(seen).hasSize(150);
    assertThat(browser.texts("#next-page")).isEmpty();
  }

  @Test
  void aPageThatWouldBeEmptyLooksFurtherBackByItself() {
    open("#/merges?span=1");

    browser.await(ROWS, "2 + 2");
  }

  @Test
  void theChoiceOutlastsAVisitToAnotherTab() {
    awaitStepWith("newcomer");

    browser.click("[data-view=holds]");
    browser.click("[data-view=merges]");

    browser.await(ROWS, "newcomer");
  }

  private void awaitStepWith(String words) {
    open("#/merges?growth=true");
    browser.await(ROWS, words);
  }

  private List<String> awaitRows(int count) {
    return browser.await(
        ROWS, rows -> rows.size() == count && !rows.toString().contains("newcomer"));
  }
}
