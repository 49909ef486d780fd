package io.ringstream.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatternTableTest {
  @Test
  void aUserIsMatchedInEveryRealmAndLetterCase() {
    assertThat(
            matching(
                "account:Ann@*",
                "account:ann@a",
                "account:ANN@B.c",
                "account:anna@a",
                "account:ann",
                "host:ann@a"))
        .containsExactly("account:ann@a", "account:ANN@B.c");
  }

  @Test
  void aUserIsMatchedInEveryWholeRealmWithThatFirstLabel() {
    assertThat(
            matching(
                "account:ann@corp.*",
                "account:ann@corp.example",
                "account:ann@corp",
                "account:ann@corps.example",
                "account:bob@corp.example"))
        .containsExactly("account:ann@corp.example");
    assertThat(
            matching(
                "account:ann@fifteen-letters.*", "account:ann@fifteen-letters-and-more.example"))
        .hasSize(1);
  }

  @Test
  void aSingleAddressIsMatchedAtEverySiteAndInEverySpelling() {
    assertThat(
            matching(
                "host:10.0.0.5/32",
                "host:10.0.0.5",
                "host:oslo/10.0.0.5",
                "::ffff:a00:5",
                "host:10.0.0.50",
                "domain:10.0.0.5"))
        .containsExactly("host:10.0.0.5", "host:oslo/10.0.0.5", "::ffff:a00:5");
    assertThat(matching("FD00::1/128", "host:oslo/fd00::1", "fd00:0::01", "host:fd00::2"))
        .containsExactly("host:oslo/fd00::1", "fd00:0::01");
  }

  private static List<String> matching(String pattern, String... names) {
    var table = new PatternTable(Map.of(0, pattern));
    var found = new ArrayList<String>();
    for (String name : names) {
      table.forEachMatch(("." + name).getBytes(UTF_8), 1, name.length() + 1, _ -> found.add(name));
    }
    return found;
  }

  @Test
  void aPatternWithCapitalsAlsoMatchesNamesAsLogsSpellThem() {
    var table = new PatternTable(Map.of(0, "*.BAD.example", 1, "Oslo/10.0.0.0/24"));
    var found = new ArrayList<Integer>();

    for (String name :
        List.of("domain:a.bad.example", "host:PC.BAD.example", "host:oslo/10.0.0.5")) {
      table.forEachMatch(name.getBytes(UTF_8), 0, name.length(), found::add);
    }

    assertThat(found).containsExactly(0, 0, 1);
  }

  @Test
  void itFindsWhatEachPatternWouldFindAlone() {
    var random = new Random(1);
    var patterns =
        new ArrayList<>(
            List.of(
                "*.example",
                "*.b.example",
                "domain:*.a.b.example",
                "*.b.example",
                "2001:db8::/32",
                "oslo/10.0.0.0/8"));
    var names =
        new ArrayList<>(
            List.of(
                "domain:b.example",
                "domain:x.a.b.example",
                "host:ab.example",
                "account:k@a.example",
                "host:2001:db8::1",
                "host:oslo/10.0.0.1",
                "host:rome/10.0.0.1"));
    for (int i = 0; i < 200; i++) {
      patterns.add(
          "10.0.%d.%d/%d"
              .formatted(random.nextInt(8), random.nextInt(256), random.nextInt(22, 34)));
      names.add("host:10.0.%d.%d".formatted(random.nextInt(10), random.nextInt(256)));
    }
    var table =
        new PatternTable(
            IntStream.range(0, patterns.size())
                .boxed()
                .collect(Collectors.toMap(i -> i, patterns::get)));

    for (String name : names) {
      byte[] bytes = name.getBytes(UTF_8);
      var found = new BitSet();
      table.forEachMatch(bytes, 0, bytes.length, found::set);
      assertThat(found.stream().toArray())
          .as(name)
          .isEqualTo(
              IntStream.range(0, patterns.size())
                  .filter(
                      i -> new NamePattern(patterns.get(i)).match(bytes, 0, bytes.length) != null)
                  .toArray());
    }
  }
}
