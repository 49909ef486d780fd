package io.ringstream.platform.config;

import io.ringstream.api.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A node's settings, as lines of {@code key = value}. A line that starts with # is a comment. */
public final class ConfigFile {
  private static final Pattern MEMBER = Pattern.compile("(\\d{1,9})@(\\S+):(\\d{1,5}):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;
  private static final long MIN_LOG_BYTES = 16 << 20;

  private final Path file;
  private final Map<ConfigKey, String> values;

  private ConfigFile(Path file, Map<ConfigKey, String> values) {
    this.file = file.toAbsolutePath();
    this.values = values;
  }

  /** What the file says, checked. */
  public static NodeConfig read(Path file) {
    return load(file).config();
  }

  /** Settings that are yet to be written, all at their defaults. */
  public static ConfigFile blank(Path file) {
    return new ConfigFile(file, Map.of());
  }

  public static ConfigFile load(Path file) {
    var values = new EnumMap<ConfigKey, String>(ConfigKey.class);
    List<String> lines = lines(file);
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String[] sides = line.split("\\s*=\\s*", 2);
      if (sides.length < 2) {
        throw new StartupException(
            "Line %d of %s is no setting: write it as key = value.".formatted(index + 1, file));
      }
      if (values.put(ConfigKey.named(sides[0]), sides[1]) != null) {
        throw new StartupException("%s is set twice in %s: remove one.".formatted(sides[0], file));
      }
    }
    return new ConfigFile(file, values);
  }

  /** An empty value puts the setting back to its default. */
  public ConfigFile with(ConfigKey setting, String value) {
    var changed = new EnumMap<ConfigKey, String>(ConfigKey.class);
    changed.putAll(values);
    changed.put(setting, value.strip());
    return new ConfigFile(file, changed);
  }

  /** The same settings, for another file. */
  public ConfigFile at(Path other) {
    return new ConfigFile(other, values);
  }

  public ConfigFile withMembers(List<NodeAddress> members) {
    return with(
        ConfigKey.MEMBERS,
        members.stream().map(ConfigFile::spell).collect(Collectors.joining(", ")));
  }

  public NodeConfig config() {
    List<NodeAddress> members = required(ConfigKey.MEMBERS, ConfigFile::members);
    NodeAddress self = required(ConfigKey.ID, id -> find(id, members));
    MemoryBudget budget =
        MemoryBudget.of(
            required(ConfigKey.MEMORY, UnitParser::bytes),
            optional(ConfigKey.FOREST_MEMORY, UnitParser::bytes, Long.MAX_VALUE));
    return new NodeConfig(
        file,
        required(ConfigKey.CLUSTER, name -> name),
        self.id(),
        members,
        optional(ConfigKey.ZONE, ConfigFile::zone, ""),
        optional(ConfigKey.LISTEN, address -> address, self.host()),
        required(ConfigKey.DATA, this::localPath),
        budget,
        CoreBudget.of(
            optional(ConfigKey.CORES, ConfigFile::cores, CoreBudget.detect(self, members)), budget),
        required(ConfigKey.REPLACE_AFTER, UnitParser::duration),
        required(ConfigKey.SCRUB_EVERY, ConfigFile::period),
        text(ConfigKey.FOLD_EVERY).equals("off")
            ? null
            : required(ConfigKey.FOLD_EVERY, ConfigFile::period),
        optional(ConfigKey.DISK_LIMIT, UnitParser::bytes, Long.MAX_VALUE),
        required(ConfigKey.TRUST_DISK, DiskTrust.Stated::parse),
        security());
  }

  /** Replaces the file in one step. Every setting is explained, and unset ones are comments. */
  public void write() throws IOException {
    var text = new StringBuilder("# A Ringstream node. Changes count from its next start.\n");
    for (ConfigKey setting : ConfigKey.values()) {
      String line = (setting.key() + " = " + text(setting)).strip();
      text.append("\n# %s\n%s%s\n".formatted(setting.meaning, isSet(setting) ? "" : "# ", line));
    }
    Path temporary = file.resolveSibling(file.getFileName() + ".new");
    Files.writeString(temporary, text);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private SecurityConfig security() {
    return new SecurityConfig(
        isSet(ConfigKey.ADMIN_TOKEN_SHA256)
            ? required(ConfigKey.ADMIN_TOKEN_SHA256, ConfigFile::sha256)
            : null,
        Stream.of(ConfigKey.TLS_CERTIFICATE, ConfigKey.TLS_KEY, ConfigKey.TLS_CA)
                .anyMatch(this::isSet)
            ? new SecurityConfig.Pem(
                required(ConfigKey.TLS_CERTIFICATE, this::localPath),
                required(ConfigKey.TLS_KEY, this::localPath),
                required(ConfigKey.TLS_CA, this::localPath))
            : null,
        required(ConfigKey.PLAINTEXT_BEYOND_LOOPBACK, ConfigFile::flag),
        isSet(ConfigKey.QUESTION_LOG)
            ? new SecurityConfig.LogFolder(
                required(ConfigKey.QUESTION_LOG, this::outsideData),
                required(ConfigKey.QUESTION_LOG_LIMIT, ConfigFile::logLimit))
            : null);
  }

  private Path outsideData(String text) {
    Path path = localPath(text);
    if (path.normalize().startsWith(required(ConfigKey.DATA, this::localPath).normalize())) {
      throw new IllegalArgumentException("name a folder outside the data folder");
    }
    return path;
  }

  private static long logLimit(String text) {
    long bytes = UnitParser.bytes(text);
    if (bytes < MIN_LOG_BYTES) {
      throw new IllegalArgumentException("write 16m or more");
    }
    return bytes;
  }

  private Path localPath(String text) {
    return file.resolveSibling(LocalPath.parse(text));
  }

  private boolean isSet(ConfigKey setting) {
    return !values.getOrDefault(setting, "").isEmpty();
  }

  private String text(ConfigKey setting) {
    return isSet(setting) ? values.getOrDefault(setting, "") : setting.fallback;
  }

  private <T> T optional(ConfigKey setting, Function<String, T> parser, T otherwise) {
    return text(setting).isEmpty() ? otherwise : required(setting, parser);
  }

  private <T> T required(ConfigKey setting, Function<String, T> parser) {
    String text = text(setting);
    if (text.isEmpty()) {
      throw new StartupException(
          "The setting %s is missing: add it to %s.".formatted(setting.key(), file));
    }
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException bad) {
      throw new StartupException(
          "The setting %s cannot be \"%s\": %s.".formatted(setting.key(), text, bad.getMessage()));
    }
  }

  /** Capitals are refused, so that two spellings of one rack cannot pass for two zones. */
  private static String zone(String text) {
    if (!text.matches("[a-z0-9._-]{1,64}")) {
      throw new IllegalArgumentException(
          "write up to 64 lower-case letters, digits, dots, hyphens and underscores");
    }
    return text;
  }

  private static int cores(String text) {
    if (!text.matches("[1-9]\\d{0,3}")) {
      throw new IllegalArgumentException("write a whole number from 1 to 9999");
    }
    return Integer.parseInt(text);
  }

  private static Duration period(String text) {
    Duration period = UnitParser.duration(text);
    if (period.toSeconds() < 1) {
      throw new IllegalArgumentException("write 1s or more");
    }
    return period;
  }

  private static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException unreadable) {
      throw new StartupException(
          "Cannot read " + file + ": name a readable text file of settings.");
    }
  }

  private static List<NodeAddress> members(String text) {
    List<NodeAddress> members =
        Arrays.stream(text.split("\\s*,\\s*", -1)).map(ConfigFile::member).toList();
    if (members.stream().map(NodeAddress::id).distinct().count() < members.size()) {
      throw new IllegalArgumentException("give each member an id of its own");
    }
    return members;
  }

  private static NodeAddress member(String text) {
    Matcher parts = MEMBER.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("write each member as id@host:http-port:peer-port");
    }
    return new NodeAddress(
        Integer.parseInt(parts.group(1)),
        parts.group(2),
        port(parts.group(3)),
        port(parts.group(4)));
  }

  private static String spell(NodeAddress member) {
    return member.id() + "@" + member.address();
  }

  private static int port(String digits) {
    int port = Integer.parseInt(digits);
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("use ports from 1 to " + MAX_PORT);
    }
    return port;
  }

  private static NodeAddress find(String id, List<NodeAddress> members) {
    return members.stream()
        .filter(member -> id.equals(Integer.toString(member.id())))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("use the id of one of the members"));
  }

  private static boolean flag(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("write true or false");
    };
  }

  private static String sha256(String text) {
    if (!Secrets.isSha256(text)) {
      throw new IllegalArgumentException("write a SHA-256 as 64 lower-case hexadecimal digits");
    }
    return text;
  }
}
