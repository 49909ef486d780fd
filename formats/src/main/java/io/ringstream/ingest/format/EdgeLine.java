package io.ringstream.ingest.format;

import com.google.common.base.CharMatcher;
import io.ringstream.ingest.format.table.CellText;
import io.ringstream.ingest.format.table.Cells;
import io.ringstream.ingest.format.table.ColumnTitles;
import java.util.ArrayList;
import java.util.List;

/**
 * The words of one line of an edge list, before any comment.
 *
 * @param hasTabs whether a tab stands between two of the words
 * @param hasSpaces whether only spaces stand between two of the words
 * @param hasEmptyCell whether tabs show that a cell before or between the words is empty
 */
record EdgeLine(List<String> words, boolean hasTabs, boolean hasSpaces, boolean hasEmptyCell) {
  /** This bounds the memory of a line, and is more than a list of columns can have. */
  private static final int MAX_WORDS = Cells.MAX_COLUMNS + 1;

  private static final CharMatcher AFTER_A_PREFIX = CharMatcher.anyOf(":@");

  static EdgeLine of(String line) {
    var words = new ArrayList<String>();
    boolean hasTabs = false;
    boolean hasSpaces = false;
    boolean hasEmptyCell = false;
    boolean beginsWithTab = false;
    int tabs = 0;
    int at = 0;
    while (at < line.length() && words.size() < MAX_WORDS) {
      if (isGap(line.charAt(at))) {
        tabs += line.charAt(at++) == '\t' ? 1 : 0;
        continue;
      }
      String word = line.substring(at, endOfWord(line, at));
      if (beginsComment(word, words.size())) {
        break;
      }
      beginsWithTab |= words.isEmpty() && tabs > 0;
      hasTabs |= !words.isEmpty() && tabs > 0;
      hasSpaces |= !words.isEmpty() && tabs == 0;
      hasEmptyCell |= hasTabs && (tabs > 1 || beginsWithTab);
      words.add(word);
      at += word.length();
      tabs = 0;
    }
    return new EdgeLine(words, hasTabs, hasSpaces, hasEmptyCell);
  }

  /** Whether the line has two names and perhaps a time, and cannot be a title or a header. */
  boolean isSurelyALink() {
    return switch (words.size()) {
      case 2 -> hasSureNames() || (hasEmptyCell && CellText.looksLikeTime(words.getLast()));
      case 3 -> hasSureNames() || CellText.looksLikeTime(words.getLast());
      default -> false;
    };
  }

  /** Whether both names are such as no title is: numbers, addresses, or names with a prefix. */
  boolean hasSureNames() {
    return isSureName(words.get(0)) && isSureName(words.get(1));
  }

  boolean hasUsualTitles() {
    return ColumnTitles.isUsual(words.get(0)) && ColumnTitles.isUsual(words.get(1));
  }

  boolean hasOnlyPlainNames() {
    return !isSureName(words.get(0)) && !isSureName(words.get(1));
  }

  private static boolean isSureName(String word) {
    int mark = AFTER_A_PREFIX.indexIn(word);
    return CellText.beginsWithDigit(word) || (mark >= 0 && mark < word.length() - 1);
  }

  /**
   * The second word is a name whatever it begins with. A spreadsheet writes errors such as #N/A,
   * and a row of # for a time that does not fit its column.
   */
  private static boolean beginsComment(String word, int wordsBefore) {
    if (wordsBefore == 1 || !word.startsWith("#")) {
      return wordsBefore == 0 && word.equals("%");
    }
    return !CellText.meansNoValue(word) && !(wordsBefore == 2 && word.startsWith("###"));
  }

  private static int endOfWord(String line, int start) {
    int end = start;
    while (end < line.length() && !isGap(line.charAt(end))) {
      end++;
    }
    return end;
  }

  private static boolean isGap(char next) {
    return next == ' ' || next == '\t';
  }
}
