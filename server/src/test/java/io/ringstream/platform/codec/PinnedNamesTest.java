package io.ringstream.platform.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.ringstream.api.Answer;
import io.ringstream.api.Backup;
import io.ringstream.platform.rpc.ErrorResponse;
import io.ringstream.platform.rpc.Handshake;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * Java's names are the format of logs, snapshots, the metadata and messages. These tests make every
 * change to them visible. {@code bin/pin-names} adds new names to the list.
 */
class PinnedNamesTest {
  private static final Path STORED = Path.of("src/test/resources/stored-names.txt");
  private static final Path WIRE = Path.of("src/test/resources/wire-names.txt");
  private static final boolean NEW_PROTOCOL = Boolean.getBoolean("ringstream.newProtocol");
  private static final boolean PIN = Boolean.getBoolean("ringstream.pin");

  /** By the newest release in the changelog, the feature level whose formats are then fixed. */
  private static final Map<String, Integer> RELEASED_LEVELS =
      Map.of("0.2.1", 0, "0.3.0", 1, "0.3.1", 2, "0.4.0", 3);

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.ringstream");

  @Test
  void everyNameThatWasEverStoredCanStillBeRead() throws IOException {
    Schema schema = storedSchema();

    assertThat(Files.readAllLines(STORED).stream().filter(line -> !schema.reads(line)))
        .as(
            "stored names that are gone or have another type. Keep the name with @JsonProperty or"
                + " @JsonTypeName, or retire it with @JsonIgnoreProperties (see CborCodec). If only a"
                + " class was renamed, change its label in %s",
            STORED)
        .isEmpty();
  }

  @Test
  void everyStoredNameIsPinned() throws IOException {
    var pinned = new TreeSet<>(Files.readAllLines(STORED));
    requireThatTheLastReleaseReads(storedSchema(), pinned);
    if (PIN) {
      pinned.addAll(storedSchema().lines());
      Files.write(STORED, pinned);
    }

    assertThat(storedSchema().lines().stream().filter(line -> !pinned.contains(line)))
        .as("new stored names. Run bin/pin-names, and commit %s", STORED)
        .isEmpty();
  }

  @Test
  void noNameLeavesTheProtocolUnnoticed() throws IOException {
    var schema = new Schema(List.of(Handshake.class, ErrorResponse.class));
    PRODUCT.stream()
        .filter(type -> type.isRecord() && type.isAssignableTo(RpcRequest.class))
        .map(JavaClass::reflect)
        .forEach(schema::addRequest);
    var pinned = new TreeSet<String>(NEW_PROTOCOL ? List.of() : Files.readAllLines(WIRE));
    requireThatTheLastReleaseReads(schema, pinned);
    if (PIN) {
      pinned.addAll(schema.lines());
      Files.write(WIRE, pinned);
    }

    assertThat(pinned).isNotEmpty();
    assertThat(pinned.stream().filter(line -> !schema.reads(line)))
        .as(
            "names in messages that are gone or have another type. Keep them as CborCodec describes. Or"
                + " make sure that Handshake.PROTOCOL is higher than in the last release, and run"
                + " bin/pin-names -Dringstream.newProtocol")
        .isEmpty();
  }

  private static void requireThatTheLastReleaseReads(Schema schema, TreeSet<String> pinned)
      throws IOException {
    String release =
        Files.readAllLines(Path.of("../CHANGELOG.md")).stream()
            .filter(line -> line.startsWith("## ") && !line.contains("unreleased"))
            .findFirst()
            .orElseThrow()
            .split(" ")[1];

    assertThat(RELEASED_LEVELS).containsKey(release);
    assertThat(schema.fieldsUnknownAt(RELEASED_LEVELS.get(release), pinned))
        .as("new fields that version %s would refuse. Mark them @Since a later level", release)
        .isEmpty();
  }

  record Grown(long before, @Since(2) long count, @Since(2) List<String> names) {}

  record Original(long before) {}

  @Test
  void aFieldThatIsAddedToAReleasedRecordMustWaitForALaterLevel() {
    var schema = new Schema(List.of(Grown.class));
    var pinned = List.of("PinnedNamesTest.Grown field before long");

    assertThat(schema.fieldsUnknownAt(1, pinned)).isEmpty();
    assertThat(schema.fieldsUnknownAt(2, pinned)).hasSize(2);
  }

  @Test
  void suchAFieldIsNotWrittenUntilItHasAValue() {
    var unused = new Grown(7, 0, List.of());
    var used = new Grown(7, 1, List.of("a"));

    assertThat(CborCodec.encode(unused)).isEqualTo(CborCodec.encode(new Original(7)));
    assertThat(CborCodec.decode(CborCodec.encode(unused), Grown.class)).isEqualTo(unused);
    assertThat(CborCodec.decode(CborCodec.encode(used), Grown.class)).isEqualTo(used);
  }

  record Renamed(long after) {}

  record Annotated(@JsonProperty("before") long after) {}

  @JsonIgnoreProperties("before")
  record Retired(long after) {}

  record Retyped(String before) {}

  @Test
  void aFieldMayChangeOnlyIfItsStoredNameIsKeptOrRetired() {
    assertThat(readsTheOldField(Renamed.class)).isFalse();
    assertThat(readsTheOldField(Retyped.class)).isFalse();
    assertThat(readsTheOldField(Annotated.class)).isTrue();
    assertThat(readsTheOldField(Retired.class)).isTrue();
  }

  private static boolean readsTheOldField(Class<?> type) {
    return new Schema(List.of(type))
        .reads("PinnedNamesTest." + type.getSimpleName() + " field before long");
  }

  private static Schema storedSchema() {
    // The command line stores these two in a backup's table of contents.
    var roots = new ArrayList<Class<?>>(List.of(Backup.class, Answer.Summary.class));
    PRODUCT.stream()
        .filter(type -> type.isAnnotatedWith(StoredFormat.class))
        .map(JavaClass::reflect)
        .forEach(roots::add);
    return new Schema(roots);
  }
}
