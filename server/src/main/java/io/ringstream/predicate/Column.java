package io.ringstream.predicate;

import java.util.EnumSet;
import java.util.Set;

/** What a formula can read of a link. */
enum Column {
  /** Either of its two times. */
  TIME,
  SRC,
  DST,
  SENSOR,
  KIND,
  SENDER,
  TAGS;

  static Set<Column> readBy(Term term) {
    Set<Column> columns =
        switch (term) {
          case Formula.Before _,
              Formula.ReceivedBefore _,
              Formula.DelayBelow _,
              Quantity.TimePart _,
              Quantity.ReceivedPart _ ->
              EnumSet.of(TIME);
          case Quantity.TagCount _, Text.TagAt _ -> EnumSet.of(TAGS);
          case Text.Field field -> EnumSet.of(of(field.name()));
          default -> EnumSet.noneOf(Column.class);
        };
    for (Term part : Subterms.of(term)) {
      columns.addAll(readBy(part));
    }
    return columns;
  }

  private static Column of(Text.Name name) {
    return switch (name) {
      case SRC -> SRC;
      case DST -> DST;
      case SENSOR -> SENSOR;
      case KIND -> KIND;
      case SENDER -> SENDER;
    };
  }
}
