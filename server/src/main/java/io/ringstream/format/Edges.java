package io.ringstream.format;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;

/** Two names and perhaps a time in seconds on each line, as public graph data sets come. */
final class Edges implements Lines.Reader {
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.anyOf(" \t")).omitEmptyStrings().limit(4);

  private final Packer packer;
  private final long nowMillis;
  private final LinkField src = LinkField.name("the first name");
  private final LinkField dst = LinkField.name("the second name");

  Edges(Packer packer, long nowMillis) {
    this.packer = packer;
    this.nowMillis = nowMillis;
  }

  @Override
  public void read(String line) throws Unreadable {
    List<String> words = words(line);
    if (words.isEmpty()) {
      return;
    }
    if (words.size() != 2 && words.size() != 3) {
      throw new Unreadable("expected two names, and perhaps a time in seconds");
    }
    long timeMillis = words.size() == 3 ? Times.ofSeconds(words.get(2)) : nowMillis;
    packer.link(src.set(words.get(0)), dst.set(words.get(1)), timeMillis, null, List.of(), null);
  }

  /** The words before any comment. The second is a name whatever it begins with. */
  static List<String> words(String line) {
    List<String> words = WORDS.splitToList(line);
    for (int at = 0; at < words.size(); at++) {
      if (at != 1 && words.get(at).startsWith("#")) {
        return words.subList(0, at);
      }
    }
    return words;
  }
}
