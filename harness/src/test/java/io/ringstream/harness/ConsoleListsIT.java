package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;

import java.net.URLEncoder;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The known names of a list are found in the shapes in which people paste and type lists. */
class ConsoleListsIT extends ConsoleFixture {
  @BeforeAll
  void saveTheLinks() {
    client.save(
        line("host:HR-PC-22", "domain:Phish.Example")
            + line("host:laptop-7", "account:svc-backup@depot")
            + line("domain:bad.example", "account:bob@evil.example"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HR-PC-22\nPhish.Example",
        "hxxps://Phish[.]Example/login HR-PC-22",
        "hr-pc-22\nPhish.Example"
      })
  void namesWithCapitalsAreFound(String list) {
    assertThat(entitiesIn(list)).containsOnly("host:HR-PC-22", "domain:Phish.Example");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "laptop-7\tlost\nsvc-backup\tphished",
        "- laptop-7\n• svc-backup",
        "laptop-7, svc-backup",
        "laptop-7, svc-backup, other.test",
        "[{\"type\": \"host\",\n \"value\": \"laptop-7\"},\n {\"value\": \"svc-backup\"}]"
      })
  void plainWordsAreFound(String list) {
    assertThat(entitiesIn(list)).containsOnly("host:laptop-7", "account:svc-backup@depot");
    assertThat(browser.texts("tbody tr"))
        .filteredOn(row -> row.contains("not seen"))
        .noneMatch(row -> row.contains("laptop") || row.contains("svc"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bad\\.example",
        "bad [.] example",
        "hxxp[s]://bad[.]example/x",
        "bob[at]evil[.]example"
      })
  void aDefangedNameIsOneKnownIndicator(String name) {
    assertThat(entitiesIn(name)).hasSize(1);
    assertThat(browser.texts("tbody tr")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\"bad.example\"]", "other.test, bad.example"})
  void aTypedListIsAList(String list) {
    open("#/look");

    browser.type("[name=a]", list, ENTER);

    browser.await("[aria-label$=known] .entity", "domain:bad.example");
  }

  private List<String> entitiesIn(String list) {
    open("#/look?list=" + URLEncoder.encode(list, UTF_8));
    browser.await("main h2", " known");
    return browser.texts("tbody .entity");
  }
}
