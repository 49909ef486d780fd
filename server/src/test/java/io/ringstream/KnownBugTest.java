package io.ringstream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class KnownBugTest {
  @Test
  void everyTestThatIsExpectedToFailNamesItsFailure() {
    var tests =
        new ClassFileImporter()
            .withImportOption(new ImportOption.OnlyIncludeTests())
            .importPackages("io.ringstream");

    assertThat(tests.stream().flatMap(type -> type.getMethods().stream()))
        .isNotEmpty()
        .filteredOn(method -> method.isAnnotatedWith(ExpectedToFail.class))
        .allSatisfy(
            method ->
                assertThat(method.getAnnotationOfType(ExpectedToFail.class).withExceptions())
                    .containsExactly(KnownBug.class));
  }

  @Test
  void anotherFailureOfTheMarkedStepDoesNotPassForTheBug() {
    assertThatThrownBy(() -> KnownBug.showsIn(() -> List.of().getFirst()))
        .isInstanceOf(AssertionError.class);
  }
}
