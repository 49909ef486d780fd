package io.ringstream.predicate;

import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves time zones' rules into and out of a formula. A cut's holds only name their zones, and share
 * one copy of the rules of each.
 */
public final class ZonePinner {
  private final BiFunction<String, @Nullable ZoneOffsets, @Nullable ZoneOffsets> rules;

  private ZonePinner(BiFunction<String, @Nullable ZoneOffsets, @Nullable ZoneOffsets> rules) {
    this.rules = rules;
  }

  /** The formula with those rules, wherever it has none of its own. */
  public static Formula pin(Formula formula, Map<String, ZoneOffsets> zones) {
    return zones.isEmpty()
        ? formula
        : new ZonePinner((zone, own) -> own == null ? zones.get(zone) : own).pinned(formula);
  }

  /** The formula without its rules, which are added to {@code zones}. */
  public static Formula unpin(Formula formula, Map<String, ZoneOffsets> zones) {
    return new ZonePinner(
            (zone, own) -> {
              if (own != null) {
                zones.put(zone, own);
              }
              return null;
            })
        .pinned(formula);
  }

  /** The zones for which that term has no rules of its own. */
  public static Stream<String> unpinnedIn(FormulaNode term) {
    return switch (term) {
      case IntExpr.TimePart part when part.offsets() == null -> Stream.of(part.zone());
      case IntExpr.ReceivedPart part when part.offsets() == null -> Stream.of(part.zone());
      default -> FormulaTree.of(term).stream().flatMap(ZonePinner::unpinnedIn);
    };
  }

  private Formula pinned(Formula formula) {
    return new FormulaRewriter(UnaryOperator.identity(), this::withRules).rewrite(formula);
  }

  private IntExpr withRules(IntExpr number) {
    return switch (number) {
      case IntExpr.TimePart part ->
          new IntExpr.TimePart(part.part(), part.zone(), rules.apply(part.zone(), part.offsets()));
      case IntExpr.ReceivedPart part ->
          new IntExpr.ReceivedPart(
              part.part(), part.zone(), rules.apply(part.zone(), part.offsets()));
      default -> number;
    };
  }
}
