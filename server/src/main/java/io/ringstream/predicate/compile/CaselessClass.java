package io.ringstream.predicate.compile;

import com.google.re2j.Pattern;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Works out the characters of a class under (?i), since RE2/J hangs on folding newer letters. */
final class CaselessClass {
  static final int CODE_POINTS = Character.MAX_CODE_POINT + 1;

  /** A pattern with (?i) names no character from here on. */
  private static final int FIRST_UNNAMED = 0x1C00;

  /** The last plane with letters that have two cases is the second. */
  private static final int CASED_END = 0x20000;

  /** Each list holds the forms of one letter. */
  private static final Collection<List<Integer>> LETTERS =
      IntStream.range(0, CASED_END)
          .filter(point -> folded(point) != point)
          .flatMap(point -> IntStream.of(point, folded(point)))
          .distinct()
          .boxed()
          .collect(Collectors.groupingBy(CaselessClass::folded))
          .values();

  private CaselessClass() {}

  /** Adds the other cases of every letter in the set. */
  static void fold(BitSet points) {
    for (List<Integer> forms : LETTERS) {
      if (forms.stream().anyMatch(points::get)) {
        forms.forEach(points::set);
      }
    }
  }

  /** The characters of a class that has no Unicode class in it, as RE2/J has them under (?i). */
  static BitSet of(String plainClass) {
    Pattern pattern = Pattern.compile("(?i)" + plainClass);
    var points = new BitSet();
    // An item such as \W has all the unnamed characters, and any other has only those by folding.
    points.set(FIRST_UNNAMED, CODE_POINTS, pattern.matches(Character.toString(FIRST_UNNAMED)));
    IntStream.concat(
            IntStream.range(0, FIRST_UNNAMED),
            LETTERS.stream()
                .filter(forms -> forms.stream().anyMatch(point -> point < FIRST_UNNAMED))
                .flatMap(List::stream)
                .mapToInt(Integer::intValue))
        .forEach(point -> points.set(point, pattern.matches(Character.toString(point))));
    return points;
  }

  /** Unicode's simple case folding leaves the Turkish dotted and dotless i alone. */
  private static int folded(int point) {
    return point == 0x130 || point == 0x131
        ? point
        : Character.toLowerCase(Character.toUpperCase(point));
  }
}
