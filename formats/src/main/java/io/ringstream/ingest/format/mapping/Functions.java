package io.ringstream.ingest.format.mapping;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.re2j.PatternSyntaxException;
import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.field.MissingValues;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.WebRequests;
import io.ringstream.regex.CapitalGuard;
import io.ringstream.regex.CaseFolding;
import io.ringstream.regex.PatternCost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One call of a function. A method's target is the first of the {@code terms}. */
record Functions(String name, List<Term> terms) {
  private static final Pattern REPEAT_COUNT = Pattern.compile("\\{(?:\\d*,)?(\\d{1,9}),?}");
  private static final int MAX_REGEX_SIZE = 10_000;

  /** One step of a regular expression's program counts as this share of a character. */
  private static final int REGEX_STEPS_PER_CHAR = 8;

  Term apply() {
    return switch (name) {
      case "startsWith" -> test(String::startsWith);
      case "endsWith" -> test(String::endsWith);
      case "contains" -> search();
      case "lowerAscii" -> each(Ascii::toLowerCase);
      case "trim" -> each(String::strip);
      case "split" -> split();
      case "substring" -> substring();
      case "size" -> size();
      case "int" -> whole();
      case "first" -> first();
      case "address" -> eachInScope(Functions::address);
      case "host" -> entity(EntityNameNormalizer::machine);
      case "domain" -> entity(EntityNameNormalizer::domain);
      case "server" ->
          entity(
              it -> EntityNameNormalizer.server(it.contains("/") ? WebRequests.serverIn(it) : it));
      case "account" ->
          terms.size() == 1 ? each(user -> account(user, "")) : combine(Functions::account);
      case "entity" ->
          combine((type, id) -> id.isEmpty() || MissingValues.contains(id) ? "" : type + ":" + id);
      case "connection" -> combine(LinkKinds::connection);
      default ->
          throw new IllegalArgumentException(
              "mappings have no '" + CharMatcher.is('_').trimFrom(name) + "'");
    };
  }

  /** {@code takesBytes} is told about how much memory the pattern holds. */
  static Term matches(Expression<String> text, String regex, IntConsumer takesBytes) {
    // RE2/J unrolls counted repeats before it can be asked for the size of the result.
    double size =
        REPEAT_COUNT
            .matcher(regex)
            .results()
            .mapToDouble(count -> Math.max(1, Double.parseDouble(count.group(1))))
            .reduce(regex.length(), (product, count) -> product * count);
    if (size > MAX_REGEX_SIZE || regex.length() > MAX_REGEX_SIZE / 10) {
      throw new IllegalArgumentException("the pattern is too long, or repeats too much");
    }
    try {
      if (CaseFolding.mayNeverEnd(regex)) {
        throw new IllegalArgumentException(
            "(?i) cannot be used with a range that includes U+1C80 to U+1C88. Write both cases, as in [a-zA-Z]");
      }
      var written = com.google.re2j.Pattern.compile(regex);
      var pattern =
          CapitalGuard.isNeeded(regex)
              ? com.google.re2j.Pattern.compile(CapitalGuard.guarded(regex))
              : written;
      takesBytes.accept(PatternCost.bytesOf(regex, pattern));
      long cost = 1L + written.programSize() / REGEX_STEPS_PER_CHAR;
      return Term.ofCondition(
          scope -> {
            String value = text.in(scope);
            scope.charge(cost * (value.length() + 1));
            return pattern.matcher(value).find();
          });
    } catch (PatternSyntaxException invalid) {
      throw new IllegalArgumentException(invalid.getMessage(), invalid);
    }
  }

  private static String account(String user, String realm) {
    return requireNonNullElse(AccountNames.of(user, realm), "");
  }

  private Term entity(Function<String, @Nullable String> normalizer) {
    return eachInScope(
        (scope, value) -> unlessLoopback(scope, value.isEmpty() ? null : normalizer.apply(value)));
  }

  private static String address(Scope scope, String value) {
    if (value.isEmpty()) {
      return "";
    }
    String host =
        scope.readsEndpoints()
            ? EntityNameNormalizer.hostOfEndpoint(value)
            : EntityNameNormalizer.host(value);
    if (host == null && !MissingValues.contains(value)) {
      scope.setBadAddress(true);
    }
    return unlessLoopback(scope, host);
  }

  private static String unlessLoopback(Scope scope, @Nullable String entity) {
    if (entity != null && EntityNameNormalizer.isOfEveryMachine(entity)) {
      scope.noteLoopback();
      return "";
    }
    return requireNonNullElse(entity, "");
  }

  /** Applies a function to a text, or to each text of a list. */
  private Term each(UnaryOperator<String> function) {
    return eachInScope((_, value) -> function.apply(value));
  }

  private Term eachInScope(BiFunction<Scope, String, String> function) {
    if (term(0, 1).type() != Term.Type.LIST) {
      Expression<String> text = term(0, 1).text();
      return Term.ofText(scope -> function.apply(scope, scope.charged(text.in(scope))));
    }
    Expression<List<String>> list = term(0, 1).list();
    return Term.ofList(
        scope -> {
          var results = new ArrayList<String>();
          for (String value : list.in(scope)) {
            scope.charge(value.length() + 1L);
            results.add(function.apply(scope, value));
          }
          return results;
        });
  }

  private <T> Expression<T> ofTwo(BiFunction<String, String, T> function) {
    Expression<String> left = term(0, 2).text();
    Expression<String> right = term(1, 2).text();
    return scope -> function.apply(scope.charged(left.in(scope)), scope.charged(right.in(scope)));
  }

  private Term combine(BinaryOperator<String> function) {
    return Term.ofText(ofTwo(function));
  }

  private Term test(BiFunction<String, String, Boolean> function) {
    return Term.ofCondition(ofTwo(function));
  }

  /** A search can compare the whole of what it seeks at each place, 16 characters at a time. */
  private <T> Expression<T> searching(BiFunction<String, String, T> function) {
    Expression<String> left = term(0, 2).text();
    Expression<String> right = term(1, 2).text();
    return scope -> {
      String text = left.in(scope);
      String sought = right.in(scope);
      scope.charge(text.length() * (1L + sought.length() / 16));
      return function.apply(text, sought);
    };
  }

  private Term search() {
    return Term.ofCondition(searching(String::contains));
  }

  private Term split() {
    return Term.ofList(
        searching(
            (text, mark) ->
                mark.isEmpty()
                    ? List.of(text)
                    : Splitter.on(mark).limit(LogFieldValues.MAX_PER_FIELD).splitToList(text)));
  }

  private Term substring() {
    Expression<String> text = term(0, 3).text();
    Expression<Long> from = term(1, 3).number();
    Expression<Long> to = term(2, 3).number();
    return Term.ofText(
        scope -> {
          String value = scope.charged(text.in(scope));
          int start = Math.clamp(from.in(scope), 0, value.length());
          return value.substring(start, Math.clamp(to.in(scope), start, value.length()));
        });
  }

  private Term size() {
    if (term(0, 1).type() == Term.Type.LIST) {
      Expression<List<String>> list = term(0, 1).list();
      return Term.ofNumber(scope -> (long) list.in(scope).size());
    }
    Expression<String> text = term(0, 1).text();
    return Term.ofNumber(scope -> scope.charged(text.in(scope)).codePoints().count());
  }

  private Term whole() {
    Expression<String> text = term(0, 1).text();
    return Term.ofNumber(
        scope -> {
          String digits = scope.charged(text.in(scope));
          Long number = Longs.tryParse(digits.isEmpty() ? "0" : digits);
          if (number == null) {
            throw new BadRecordException("a field that must be a whole number is not one");
          }
          return number;
        });
  }

  private Term first() {
    List<Expression<String>> texts = terms.stream().map(Term::text).toList();
    return Term.ofText(
        scope -> {
          boolean hadBadAddress = scope.hasBadAddress();
          for (int at = 0; at < texts.size(); at++) {
            String value = texts.get(at).in(scope);
            if (!value.isEmpty()) {
              scope.setBadAddress(hadBadAddress); // This value stands in for the others.
              return value;
            }
          }
          return "";
        });
  }

  private Term term(int index, int count) {
    if (terms.size() != count) {
      throw new IllegalArgumentException(
          "%s works on %d values, and not on %d".formatted(name, count, terms.size()));
    }
    return terms.get(index);
  }
}
