package io.ringstream.predicate.compile;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelIssue;
import dev.cel.common.CelOptions;
import dev.cel.common.CelSource;
import dev.cel.common.CelSourceLocation;
import dev.cel.common.CelValidationException;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.compiler.CelCompiler;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.parser.CelStandardMacro;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.StringExpr;
import java.time.Instant;
import java.util.Map;

/**
 * Checks an analyst's CEL and turns it into a {@link io.ringstream.predicate.Formula}. It is the
 * only entry point to dev.cel.
 */
public final class PredicateCompiler {
  public static final int MAX_CHARS = 32_768;

  private static final int MAX_NESTED_LOOPS = 6;

  static final CelOptions OPTIONS =
      CelOptions.current()
          .enablePrattParser(true)
          .enableHeterogeneousNumericComparisons(true)
          .maxExpressionCodePointSize(MAX_CHARS)
          .maxParseRecursionDepth(64)
          .maxParseExpressionNodeCount(5_000)
          .build();

  static final CelCompiler CHECKER =
      CelCompilerFactory.standardCelCompilerBuilder()
          .setOptions(OPTIONS)
          .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
          .addVar("time", SimpleType.TIMESTAMP)
          .addVar("now", SimpleType.TIMESTAMP)
          .addVar("src", SimpleType.STRING)
          .addVar("dst", SimpleType.STRING)
          .addVar("sensor", SimpleType.STRING)
          .addVar("kind", SimpleType.STRING)
          .addVar("sender", SimpleType.STRING)
          .addVar("received", SimpleType.TIMESTAMP)
          .addVar("tags", ListType.create(SimpleType.STRING))
          .setResultType(SimpleType.BOOL)
          .build();

  private PredicateCompiler() {}

  /**
   * The formula that {@code cel} means when submitted at {@code now}.
   *
   * @throws Refusal with a {@code line} and {@code column}, both from 1, if it is malformed, not
   *     Boolean, too costly, able to fail while running, or not supported
   */
  public static Formula compile(String cel, Instant now) {
    return translate(cel, now, false);
  }

  /**
   * A formula that shows what {@code cel} may read at other times too. A placeholder stands for
   * each condition on {@code now} alone, so it must not be run on links.
   */
  public static Formula outline(String cel, Instant now) {
    return translate(cel, now, true);
  }

  private static Formula translate(String cel, Instant now, boolean leavesNowOpen) {
    try {
      CelAbstractSyntaxTree parsed = CHECKER.parse(cel).getAst();
      requireSmallTypes(parsed, parsed.getExpr(), 0);
      return new CelTranslator(CHECKER.check(parsed).getAst(), leavesNowOpen).formula(now);
    } catch (CelValidationException invalid) {
      CelIssue first = invalid.getErrors().getFirst();
      CelSourceLocation where = first.getSourceLocation();
      throw refusal(SlipAdvice.explain(cel, indexOf(where, cel), first.getMessage()), where);
    }
  }

  /** Columns count code points. A fault of the whole expression is placed at its end. */
  private static int indexOf(CelSourceLocation where, String cel) {
    int lineStart = 0;
    for (int line = 1; line < where.getLine(); line++) {
      lineStart = cel.indexOf('\n', lineStart) + 1;
    }
    int column = where.getColumn();
    return column < 0 || column > cel.codePointCount(lineStart, cel.length())
        ? cel.length()
        : cel.offsetByCodePoints(lineStart, column);
  }

  /** The formula of {@code text.matches(regex)}, for a pattern that has been accepted before. */
  public static Formula.Matches matches(StringExpr text, String regex) {
    return FunctionTranslator.matches(text, regex);
  }

  /**
   * The checker has no limits of its own, and a map from a type to itself doubles that type: a few
   * dozen of {@code .map(x, {x: x})} fill the heap.
   */
  private static void requireSmallTypes(CelAbstractSyntaxTree tree, CelExpr expression, int loops) {
    if (loops > MAX_NESTED_LOOPS) {
      throw refusal("Loops are nested or chained too deeply. Use fewer.", tree, expression);
    }
    for (CelExpr.CelMap.Entry entry : expression.mapOrDefault().entries()) {
      if (entry.key().getKind() != Kind.CONSTANT) {
        throw refusal("Write each key of a map as a literal.", tree, entry.key());
      }
    }
    int innerLoops = expression.getKind() == Kind.COMPREHENSION ? loops + 1 : loops;
    CelNavigableExpr.fromExpr(expression)
        .children()
        .forEach(child -> requireSmallTypes(tree, child.expr(), innerLoops));
  }

  static Refusal refusal(String detail, CelAbstractSyntaxTree tree, CelExpr where) {
    CelSource source = tree.getSource();
    int offset = source.getPositionsMap().getOrDefault(where.id(), 0);
    return refusal(detail, source.getOffsetLocation(offset).orElse(CelSourceLocation.NONE));
  }

  /** dev.cel counts columns from 0, and gives -1 for a fault of the whole expression. */
  private static Refusal refusal(String detail, CelSourceLocation where) {
    int line = Math.max(1, where.getLine());
    int column = Math.max(0, where.getColumn()) + 1;
    return new Refusal(Code.INVALID_PREDICATE, detail, Map.of("line", line, "column", column));
  }
}
