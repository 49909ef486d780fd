package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import com.google.common.io.Resources;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.ingest.format.mapping.LazyMapping;
import io.ringstream.ingest.format.mapping.Mapping;
import io.ringstream.ingest.format.mapping.WordRows;
import io.ringstream.ingest.format.table.Columns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A format that a request body can have: one that is written in Java, or a mapping. Each built-in
 * format has one instance. Formats are equal if their names are.
 */
public final class BodyFormat {
  public static final BodyFormat LINKS = new BodyFormat("links", null);
  public static final BodyFormat ZEEK = new BodyFormat("zeek", null);
  public static final BodyFormat SURICATA = new BodyFormat("suricata", null);
  public static final BodyFormat OCSF = new BodyFormat("ocsf", null);
  public static final BodyFormat ECS = new BodyFormat("ecs", null);
  public static final BodyFormat CSV = new BodyFormat("csv", null);
  public static final BodyFormat EDGES = new BodyFormat("edges", null);
  public static final BodyFormat WINDOWS = shipped("windows");
  public static final BodyFormat OKTA = shipped("okta");
  public static final BodyFormat ENTRA = shipped("entra");
  public static final BodyFormat CLOUDTRAIL = shipped("cloudtrail");
  public static final BodyFormat VPCFLOW = shipped("vpcflow");
  public static final BodyFormat CEF = shipped("cef");

  private static final List<BodyFormat> BUILT_IN =
      List.of(
          LINKS,
          ZEEK,
          SURICATA,
          OCSF,
          ECS,
          CSV,
          EDGES,
          WINDOWS,
          OKTA,
          ENTRA,
          CLOUDTRAIL,
          VPCFLOW,
          CEF);

  /** Below feature level 4, the account PC1$ of CORP.EXAMPLE is host:pc1.corp.example. */
  private static final BodyFormat WINDOWS_OF_LEVEL_3 =
      mapped(
          "windows",
          () ->
              WINDOWS
                  .mappingText()
                  .orElseThrow()
                  .replace(
                      "isBuiltIn ? \"\"",
                      "isBuiltIn ? \"\" : isMachine && realm.contains(\".\") ? host(userName.split(\"$\")[0] + \".\" + realm)"));

  private final String name;
  private final @Nullable Supplier<String> text;
  private final @Nullable LazyMapping mapping;

  private BodyFormat(String name, @Nullable Supplier<String> text) {
    this.name = Ascii.toLowerCase(name);
    this.text = text;
    this.mapping = text == null ? null : new LazyMapping(text);
  }

  /** The format of a mapping, whose text is read and compiled when a body first needs it. */
  public static BodyFormat mapped(String name, Supplier<String> text) {
    return new BodyFormat(name, text);
  }

  public static List<BodyFormat> builtIn() {
    return BUILT_IN;
  }

  /** The built-in format of that name, in any case. */
  public static Optional<BodyFormat> find(String name) {
    for (BodyFormat format : BUILT_IN) {
      if (Ascii.equalsIgnoreCase(format.name, name)) {
        return Optional.of(format);
      }
    }
    return Optional.empty();
  }

  /** The refusal of a name that is neither a built-in format's nor a stored mapping's. */
  public static Refusal unknown() {
    return new Refusal(
        Code.INVALID_REQUEST,
        "The format must be one of " + BUILT_IN + ", or the name of a mapping.");
  }

  /** The format of a file that begins with these bytes, once decompressed, if they show it. */
  public static Optional<BodyFormat> recognise(byte[] head) {
    return recognise(head, Columns.UNSTATED);
  }

  /** The same, for a file that has these columns if it is a table. */
  public static Optional<BodyFormat> recognise(byte[] head, Columns columns) {
    return FormatDetector.of(head, columns);
  }

  /** A file keeps only a mapping's name, so whoever reads on must be given the mapping again. */
  @JsonCreator
  static BodyFormat ofStoredName(String name) {
    return find(name)
        .orElseGet(
            () ->
                mapped(
                    name,
                    () -> {
                      throw new Refusal(
                          Code.INVALID_REQUEST,
                          "This log was read with a mapping. Add --format "
                              + Ascii.toLowerCase(name)
                              + ".");
                    }));
  }

  /** The name as it is in the hashes of batches and in files. */
  @JsonValue
  String storedName() {
    return Ascii.toUpperCase(name);
  }

  public Optional<String> mappingText() {
    return Optional.ofNullable(text).map(Supplier::get);
  }

  public Optional<Mapping> mapping() {
    return Optional.ofNullable(mapping).map(LazyMapping::get);
  }

  /** The mapping that gives the names which all nodes of that cluster give. */
  Mapping mappingFor(Naming naming) {
    return (this == WINDOWS && !naming.hasFourthRules() ? WINDOWS_OF_LEVEL_3 : this)
        .mapping()
        .orElseThrow();
  }

  /** The keys under which an outer object may list this format's records. */
  public List<String> recordKeys() {
    return mapping().map(Mapping::recordKeys).orElse(List.of());
  }

  /** Whether its records are always lines of text. JSON can only be a wrapper around them. */
  public boolean isText() {
    return this == CSV
        || this == EDGES
        || mapping().filter(it -> it.input() != Mapping.Input.JSON).isPresent();
  }

  /** Whether any of these lines of a log is a header, which describes the rows after it. */
  public boolean hasHeaderIn(String lines) {
    if (this == ZEEK) {
      return lines.contains("#") && linesOf(lines).anyMatch(line -> line.startsWith("#"));
    }
    return mapping()
        .filter(it -> it.input() == Mapping.Input.WORDS)
        .filter(it -> linesOf(lines).anyMatch(line -> WordRows.isHeader(it, line)))
        .isPresent();
  }

  private static Stream<String> linesOf(String text) {
    return text.replace("\ufeff", "").lines();
  }

  /** Whether its names are normalized, and get sites, assets and realms. */
  public boolean isLog() {
    return this != LINKS && this != CSV && this != EDGES;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof BodyFormat format && format.name.equals(name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  /** The name, as users write it. */
  @Override
  public String toString() {
    return name;
  }

  private static BodyFormat shipped(String name) {
    return mapped(
        name,
        () -> {
          try {
            return Resources.toString(Resources.getResource(Mapping.class, name + ".yaml"), UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
