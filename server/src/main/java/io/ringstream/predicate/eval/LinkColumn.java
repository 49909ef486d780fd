package io.ringstream.predicate.eval;

import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaNode;
import io.ringstream.predicate.FormulaTree;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.StringExpr;
import java.util.EnumSet;
import java.util.Set;

/** What a formula can read of a link. */
enum LinkColumn {
  /** The link's own time, or the time at which it was received. */
  TIME,
  SRC,
  DST,
  SENSOR,
  KIND,
  SENDER,
  TAGS;

  static Set<LinkColumn> readBy(FormulaNode term) {
    Set<LinkColumn> columns =
        switch (term) {
          case Formula.Before _,
              Formula.ReceivedBefore _,
              Formula.DelayBelow _,
              IntExpr.TimePart _,
              IntExpr.ReceivedPart _ ->
              EnumSet.of(TIME);
          case IntExpr.TagCount _, StringExpr.TagAt _ -> EnumSet.of(TAGS);
          case StringExpr.Field field -> EnumSet.of(of(field.name()));
          default -> EnumSet.noneOf(LinkColumn.class);
        };
    for (FormulaNode part : FormulaTree.of(term)) {
      columns.addAll(readBy(part));
    }
    return columns;
  }

  private static LinkColumn of(StringExpr.Name name) {
    return switch (name) {
      case SRC -> SRC;
      case DST -> DST;
      case SENSOR -> SENSOR;
      case KIND -> KIND;
      case SENDER -> SENDER;
    };
  }
}
