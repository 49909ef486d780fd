package io.ringstream.metadata;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.admin.backup.SettingsBackup;
import io.ringstream.api.Backup;
import io.ringstream.api.Realm;
import io.ringstream.api.View;
import io.ringstream.controller.state.ControllerState;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Makes whoever adds a field to the controller's state decide what a backup does with it. */
class BackupCoverageTest {
  private static final Path LIST = Path.of("src/test/resources/backed-up-fields.txt");
  private static final String LEFT_OUT = "left out: ";

  /** Tokens, policies' rules and watches' definitions are in a backup as whole records. */
  private static final List<Class<?>> STATE =
      List.of(
          ControllerState.class,
          StoredMetadata.class,
          StoredHold.class,
          StoredPolicy.class,
          StoredView.class,
          StoredRealm.class,
          Realm.class,
          AccessTokens.class,
          SignOnState.class);

  private static final List<Class<?>> BACKUP =
      List.of(
          SettingsBackup.Head.class,
          Backup.class,
          Backup.Safeguards.class,
          Backup.Learned.class,
          View.Definition.class);

  @Test
  void everyFieldIsListed() throws IOException {
    assertThat(fates().keySet())
        .as("the fields in %s. Back a new one up, or say there why it is left out", LIST)
        .containsExactlyInAnyOrderElementsOf(fieldsOf(STATE));
  }

  @Test
  void everyFieldThatIsNotLeftOutHasItsPlaceInABackup() throws IOException {
    List<String> places =
        fates().values().stream()
            .filter(fate -> !fate.startsWith(LEFT_OUT) && !fate.equals("by its fields"))
            .flatMap(fate -> Stream.of(fate.split(", ")))
            .toList();

    assertThat(fieldsOf(BACKUP)).containsAll(places);
  }

  private static Map<String, String> fates() throws IOException {
    return Files.readAllLines(LIST).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(line -> line.split(" -> ", 2))
        .flatMap(it -> Stream.of(it[0].split(" ")).map(field -> Map.entry(field, it[1])))
        .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static List<String> fieldsOf(List<Class<?>> records) {
    return records.stream()
        .flatMap(
            type ->
                Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getName)
                    .map(name -> type.getSimpleName() + "." + name))
        .toList();
  }
}
