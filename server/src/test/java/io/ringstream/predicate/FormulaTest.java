package io.ringstream.predicate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.ringstream.api.Link;
import io.ringstream.model.Chunks;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.predicate.eval.LinkPredicate;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Formulas travel, and outlive the version that wrote them. */
class FormulaTest {
  private static final String USES_EVERY_FIRST_TERM =
      """
      (sensor == 's' ? time < now : !src.matches('^x')) && (dst in ['b'] != (size(tags) > 1))
      && ('t' in tags || tags == [src + dst])
      && [src, dst].exists_one(e, size(e) + time.getHours() == 1)
      """;

  private static final String USES_EVERY_LATER_TERM =
      "received < now && received - time < duration('1s') && received.getHours() == 1 && kind == sender";

  private static final List<Class<?>> KINDS =
      List.of(Formula.class, StringExpr.class, IntExpr.class);

  @Test
  void storedFormulaStillReadsAsItWasWritten() throws IOException {
    Formula formula = PredicateCompiler.compile(USES_EVERY_FIRST_TERM, Samples.NOW);
    Formula later = PredicateCompiler.compile(USES_EVERY_LATER_TERM, Samples.NOW);

    assertThat(Stored.read("stored-formula.json")).isEqualTo(formula);
    assertThat(Stored.read("stored-formula-2.json")).isEqualTo(later);
    assertThat(kindsIn(new Formula.And(List.of(formula, later))))
        .containsAll(
            KINDS.stream().flatMap(kind -> Stream.of(kind.getPermittedSubclasses())).toList());
  }

  @Test
  void evaluationLoadsNothingOfCel() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process node =
        new ProcessBuilder(java, "-Xlog:class+load::none", "-cp", classPath, Stored.class.getName())
            .redirectErrorStream(true)
            .start();

    List<String> output = new String(node.getInputStream().readAllBytes(), UTF_8).lines().toList();

    assertThat(node.waitFor()).isZero();
    assertThat(output)
        .contains("matched {0} SOME")
        .anyMatch(line -> line.startsWith("com.google.re2j."))
        .noneMatch(line -> line.startsWith("dev.cel.") || line.startsWith("com.google.protobuf."));
  }

  private static Set<Class<?>> kindsIn(FormulaNode term) {
    var kinds = new HashSet<Class<?>>(Set.of(term.getClass()));
    FormulaTree.of(term).forEach(part -> kinds.addAll(kindsIn(part)));
    return kinds;
  }

  /** What a node does with a job that another accepted. */
  static final class Stored {
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
    private interface Named {}

    static ObjectMapper mapper() {
      var mapper = JsonMapper.builder();
      for (Class<?> kind : List.of(Formula.class, StringExpr.class, IntExpr.class)) {
        mapper.addMixIn(kind, Named.class).registerSubtypes(kind.getPermittedSubclasses());
      }
      return mapper.build();
    }

    static Formula read(String file) throws IOException {
      try (var json = Stored.class.getResourceAsStream(file)) {
        return mapper().readValue(json, Formula.class);
      }
    }

    public static void main(String[] args) throws IOException {
      LinkPredicate predicate = LinkPredicate.of(read("stored-formula.json"));
      var chunk =
          Chunks.of(
              List.of(
                  new Link("host", "b", Instant.EPOCH, "", List.of("t")),
                  new Link("host", "b", Instant.EPOCH, "", List.of())));
      System.out.println("matched " + predicate.matches(chunk) + " " + predicate.over(0, 1));
    }
  }
}
