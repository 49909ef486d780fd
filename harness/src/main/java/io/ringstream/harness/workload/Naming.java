package io.ringstream.harness.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.HexFormat;

/** Turns an entity's number into its name, and back. */
public enum Naming {
  HOST("host:", Digits.DOTTED, ""),
  ACCOUNT("account:u", Digits.DECIMAL, "@corp.example"),
  SERVICE("domain:app", Digits.DECIMAL, ".corp.example.com"),
  STRANGER("domain:", Digits.SCRAMBLED, ".cdn.example.net"),
  /** All that might be mangled in JSON, in a URL, or on the way from UTF-8 and back. */
  AWKWARD("file:C:\\Ж \"文書\" ", Digits.DECIMAL, " a+b&c=%20#?/😀.é"),
  /** As long as a name may be, and alike in all but its last bytes. */
  LONGEST("url:" + "ü".repeat(246), Digits.SCRAMBLED, "");

  private static final int FIRST_ADDRESS = 10 << 24;

  /** These are each other's inverse, modulo 2^32. */
  private static final int SCRAMBLE = 0x9e3779b9;

  private static final int UNSCRAMBLE = 0x144cbc89;

  private enum Digits {
    DOTTED,
    DECIMAL,
    SCRAMBLED
  }

  private final String prefix;
  private final Digits digits;
  private final String suffix;

  @SuppressWarnings("ImmutableEnumChecker") // Never written to.
  private final byte[] jsonPrefix;

  @SuppressWarnings("ImmutableEnumChecker")
  private final byte[] jsonSuffix;

  Naming(String prefix, Digits digits, String suffix) {
    this.prefix = prefix;
    this.digits = digits;
    this.suffix = suffix;
    this.jsonPrefix = escaped(prefix);
    this.jsonSuffix = escaped(suffix);
  }

  String prefix() {
    return prefix;
  }

  String name(int entity) {
    var middle = new Text(0);
    writeDigits(entity, middle);
    return prefix + middle + suffix;
  }

  /** Writes the name as it stands between the quotes of a JSON string. */
  void writeJson(int entity, Text out) {
    out.add(jsonPrefix);
    writeDigits(entity, out);
    out.add(jsonSuffix);
  }

  /** The only entity that could have this name in this naming, or a negative number. */
  int guess(String name) {
    if (!name.startsWith(prefix) || name.length() <= prefix.length() + suffix.length()) {
      return -1;
    }
    String middle = name.substring(prefix.length(), name.length() - suffix.length());
    try {
      return switch (digits) {
        case DOTTED -> address(middle) - FIRST_ADDRESS;
        case DECIMAL -> Integer.parseInt(middle);
        case SCRAMBLED ->
            HexFormat.fromHexDigits(middle.substring(middle.length() / 2)) * UNSCRAMBLE;
      };
    } catch (IllegalArgumentException _) {
      return -1;
    }
  }

  private void writeDigits(int entity, Text out) {
    switch (digits) {
      case DOTTED -> {
        int address = entity + FIRST_ADDRESS;
        out.decimal(address >>> 24).add('.').decimal((address >>> 16) & 255).add('.');
        out.decimal((address >>> 8) & 255).add('.').decimal(address & 255);
      }
      case DECIMAL -> out.decimal(entity);
      // The first half is noise, so that these names compress no better than real ones.
      case SCRAMBLED -> out.hex((int) Dice.mix(entity)).hex(entity * SCRAMBLE);
    }
  }

  private static int address(String dotted) {
    int address = 0;
    for (String part : dotted.split("\\.", -1)) {
      address = (address << 8) | Integer.parseInt(part);
    }
    return address;
  }

  private static byte[] escaped(String text) {
    return new String(JsonStringEncoder.getInstance().quoteAsString(text)).getBytes(UTF_8);
  }
}
