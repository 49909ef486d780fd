package io.ringstream.predicate.eval;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes a valid RE2 expression apart, so that each of its branches can be sought by itself. */
final class RegexBranches {
  private static final int MAX_BRANCHES = 64;

  /** A quotation, an escape, a class, the start of a group, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\\\Q.*?(?:\\\\E|\\z)|\\\\.|\\[\\^?]?(?:\\[:\\^?\\w+:]|\\\\.|[^]])*+]|\\((?:\\?(?:P?<\\w+>|[a-zA-Z-]*:))?|.",
          Pattern.DOTALL);

  /** Flags that hold from there on would be lost with their branch. */
  private static final Pattern LATE_FLAGS = Pattern.compile("(?s).\\(\\?[a-zA-Z-]+\\)");

  private static final Pattern FIRST_FLAGS = Pattern.compile("\\(\\?[a-zA-Z-]+\\)|");

  private RegexBranches() {}

  /**
   * For each branch, the expression with that branch in place of its alternation, and of those
   * around it. An alternation that is repeated stays whole. If there is no other, this gives the
   * expression itself.
   */
  static List<String> of(String regex) {
    Matcher flags = FIRST_FLAGS.matcher(regex);
    int start = flags.lookingAt() ? flags.end() : 0;
    Matcher tokens = TOKEN.matcher(regex).region(start, regex.length());
    List<BitSet> choices =
        LATE_FLAGS.matcher(regex).find() ? List.of() : choices(regex, tokens, start);
    return choices.isEmpty() || choices.size() > MAX_BRANCHES
        ? List.of(regex)
        : choices.stream().map(leftOut -> without(regex, leftOut)).toList();
  }

  /** Reads the group that begins there. For each choice within it, the characters to leave out. */
  private static List<BitSet> choices(String regex, Matcher tokens, int start) {
    var branches = new ArrayList<>(List.of(new Branch(start, new ArrayList<>())));
    int end = regex.length();
    while (tokens.find()) {
      if (tokens.group().equals(")")) {
        end = tokens.start();
        break;
      } else if (tokens.group().equals("|")) {
        branches.add(new Branch(tokens.end(), new ArrayList<>()));
      } else if (tokens.group().startsWith("(")) {
        branches.getLast().inner().addAll(choices(regex, tokens, tokens.end()));
      }
    }
    if (end + 1 < regex.length() && "*+{".indexOf(regex.charAt(end + 1)) >= 0) {
      return List.of();
    }
    var all = new ArrayList<BitSet>();
    for (int i = 0; i < branches.size() && all.size() <= MAX_BRANCHES; i++) {
      Branch branch = branches.get(i);
      if (branch.inner().isEmpty() && branches.size() > 1) {
        branch.inner().add(new BitSet());
      }
      for (BitSet leftOut : branch.inner()) {
        leftOut.set(start, branch.start());
        leftOut.set(i + 1 < branches.size() ? branches.get(i + 1).start() - 1 : end, end);
        all.add(leftOut);
      }
    }
    return all;
  }

  private static String without(String regex, BitSet leftOut) {
    var kept = new StringBuilder();
    for (int at = leftOut.nextClearBit(0); at < regex.length(); at = leftOut.nextClearBit(at + 1)) {
      kept.append(regex.charAt(at));
    }
    return kept.toString();
  }

  private record Branch(int start, List<BitSet> inner) {}
}
