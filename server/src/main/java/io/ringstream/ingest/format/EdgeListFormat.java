package io.ringstream.ingest.format;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.LinkFieldBuffer;
import io.ringstream.ingest.format.field.TimestampParser;
import java.util.List;

/**
 * Parses an edge list, the usual format of public graph data sets: two names and an optional time
 * in seconds on each line.
 */
final class EdgeListFormat implements LineSplitter.Reader {
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.anyOf(" \t")).omitEmptyStrings().limit(4);

  private final ParsedBodyBuilder packer;
  private final long nowMillis;
  private final LinkFieldBuffer src = LinkFieldBuffer.name("the first name");
  private final LinkFieldBuffer dst = LinkFieldBuffer.name("the second name");

  EdgeListFormat(ParsedBodyBuilder packer, long nowMillis) {
    this.packer = packer;
    this.nowMillis = nowMillis;
  }

  @Override
  public void read(String line) throws BadRecordException {
    LineSplitter.requireNoBareReturn(line);
    List<String> words = words(line);
    if (words.isEmpty()) {
      return;
    }
    if (words.size() != 2 && words.size() != 3) {
      throw new BadRecordException("expected two names, and perhaps a time in seconds");
    }
    long timeMillis = words.size() == 3 ? TimestampParser.ofSeconds(words.get(2)) : nowMillis;
    packer.link(src.set(words.get(0)), dst.set(words.get(1)), timeMillis, null, List.of(), null);
    if (words.size() == 3 && timeMillis < CsvFormat.MIN_LIKELY_MILLIS) {
      packer.warn(CsvFormat.EARLY_WARNING);
    }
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
