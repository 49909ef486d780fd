package io.ringstream.api;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What some records need and do not say, so that their token or their request must state it. A
 * record that lacks one is refused, and never skipped.
 */
public enum SenderFact {
  SITE(
      "have private addresses, and no site is stated",
      "SITE",
      " Give '' as the site for the main network."),
  TIME_ZONE("have times without a sure zone", "ZONE", " A zone is UTC, Europe/Oslo or -05:00."),
  COLUMNS(
      "are rows without their header, and their columns are not stated",
      "COLUMNS",
      " Give default, or the header's titles with commas between them. Add ;skip to pass over rows that fit none."),
  REALM(
      "have accounts of a short realm that two domains share",
      "REALM",
      " \"ringstream realm\" lists the domains."),
  DEFAULT_FORMAT(
      "are of no format that was recognized",
      "FORMAT",
      " Give a format, a stored mapping, or skip to pass over such records.");

  /** As the default format, it makes the records of no known format unreadable. */
  public static final String SKIP = "skip";

  /** Those that a token keeps in {@link Token#facts}. Its site is a field of its own. */
  public static final List<SenderFact> BESIDE_SITE =
      List.of(TIME_ZONE, COLUMNS, REALM, DEFAULT_FORMAT);

  /** The member of a problem that names the fact. */
  private static final String MISSING = "missing";

  private final String symptom;
  private final String placeholder;
  private final String advice;

  SenderFact(String symptom, String placeholder, String advice) {
    this.symptom = symptom;
    this.placeholder = placeholder;
    this.advice = advice;
  }

  /** The fact for whose lack this refusal was made, if any. */
  public static Optional<SenderFact> missingIn(Refusal refusal) {
    return Stream.of(values())
        .filter(fact -> fact.key().equals(refusal.where().get(MISSING)))
        .findFirst();
  }

  public static ZoneId zone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException unknown) {
      throw new Refusal(
          Code.INVALID_REQUEST,
          "A time zone must be a name such as Europe/Oslo or UTC, or an offset such as -05:00.");
    }
  }

  /** Its name in a query and in JSON. */
  public String key() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String option() {
    return "--" + key().replace('_', '-');
  }

  /** Returns the value as it is stored, or throws a refusal. */
  public String normalize(String value) {
    return switch (this) {
      case SITE -> SiteNames.normalize(value);
      case TIME_ZONE -> zone(value).getId();
      case COLUMNS -> {
        LogColumns.parse(value);
        yield value;
      }
      case REALM -> realm(value.toLowerCase(Locale.ROOT));
      case DEFAULT_FORMAT -> formatName(value);
    };
  }

  /** The refusal of records that lack this fact. The token is empty if it is unknown. */
  public Refusal missing(String token) {
    return new Refusal(Code.INVALID_REQUEST, howToState(token), Map.of(MISSING, key()));
  }

  /** The same, with a further sentence. */
  public Refusal missing(String token, String reason) {
    return new Refusal(
        Code.INVALID_REQUEST, howToState(token) + " " + reason, Map.of(MISSING, key()));
  }

  public String howToState(String token) {
    String name = token.isEmpty() ? "TOKEN" : token;
    String command = this == SITE ? "site " + name : "state %s %s".formatted(name, option());
    return "Some records%s %s, so they are refused. Run \"ringstream token %s %s\", or send them with %s%s=.%s"
        .formatted(
            token.isEmpty() ? "" : " from " + token,
            symptom,
            command,
            placeholder,
            this == DEFAULT_FORMAT ? "" : option() + " or ",
            key(),
            advice);
  }

  private static String realm(String name) {
    if (!Realm.canHaveShortName(name)) {
      throw new Refusal(
          Code.INVALID_REQUEST, "A realm must be a whole name, such as corp.example.");
    }
    return name;
  }

  private static String formatName(String name) {
    if (!name.matches("[\\w.-]{1,64}")) {
      throw new Refusal(
          Code.INVALID_REQUEST,
          "A default format must be the name of a format or a mapping, or skip.");
    }
    return name;
  }
}
