package io.ringstream.cli.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import io.ringstream.api.Watch;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of {@code ringstream watch add}. */
final class WatchOptions {
  /** Neither a URL's scheme nor the beginning of an IPv6 address is a prefix. */
  private static final Pattern KIND =
      Pattern.compile("(?![a-f]{1,4}:[0-9a-f]{0,4}:)[a-z]+:(?!//).*");

  /**
   * Logs give hosts and domains in lower case, without wildcards, brackets, masks or a final dot.
   */
  private static final Pattern NOT_AS_LOGGED =
      Pattern.compile(
          "^(?:host|domain):.*(?:[A-Z\\s*\\[]|\\.$|/\\d+$)|^host:(?=.*:)(?:.*:)?0[0-9a-f]");

  private static final Pattern PATTERN =
      Pattern.compile(
          "(domain:)?\\*\\.[^A-Z]+|(host:)?([^/:]+/)?(\\d+(\\.\\d+){3}|\\p{XDigit}*:[\\p{XDigit}:.]+)/\\d{1,3}");

  @Parameters(
      paramLabel = "ID",
      arity = "0..1",
      description = "The watch's id. Default: the name of the file, without its extension.")
  private @Nullable String id;

  @Option(
      names = "--name",
      paramLabel = "ENTITY",
      description = "A name to watch. May be repeated.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description =
          "Names to watch, one a line. Lines that begin with # are skipped; - is standard input.")
  private @Nullable Path file;

  @Option(
      names = "--to",
      paramLabel = "ENTITY",
      description = "Alert only once a name is connected to this one. May be repeated.")
  private List<String> targets = new ArrayList<>();

  @Option(names = "--to-file", paramLabel = "FILE", description = "Like --to, one name a line.")
  private @Nullable Path targetFile;

  @Option(
      names = "--verbatim",
      description =
          "Take each line of the files for a name, even if it looks like JSON, XML or CSV.")
  private boolean verbatim;

  @Option(
      names = "--webhook",
      paramLabel = "URL",
      description =
          "Post each alert there. An Authorization header is taken from $RINGSTREAM_WEBHOOK_AUTHORIZATION.")
  private @Nullable String webhook;

  @Option(
      names = "--webhook-format",
      paramLabel = "FORM",
      description =
          "Post for slack, or for splunk's HTTP Event Collector. Default: the alert as it is.")
  private Watch.@Nullable Format webhookFormat;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "The --file is a feed: stix, misp, or a plain list of addresses, networks and domains.")
  private Feed.@Nullable Format format;

  @Option(
      names = "--expire-days",
      paramLabel = "DAYS",
      description = "Names raise no alerts after this long, unless the feed gives their expiry.")
  private @Nullable Integer expireDays;

  @Option(
      names = "--view",
      paramLabel = "ID",
      description = "With --to, --group-of or --min-size: only the links in this view count.")
  private @Nullable String view;

  @Option(
      names = "--each-neighbor",
      description = "Without --to: alert once for each neighbour of each name.")
  private boolean eachNeighbor;

  @Option(
      names = "--max-alerts",
      paramLabel = "N",
      description = "With --each-neighbor: stop after this many alerts. Default: 10000.")
  private @Nullable Integer maxAlerts;

  @Option(
      names = "--group-of",
      paramLabel = "ENTITY",
      description = "Alert whenever the group of this entity changes.")
  private @Nullable String groupOf;

  @Option(
      names = "--every-seconds",
      paramLabel = "N",
      description = "With --group-of: alert at most once in this time. Default: 60.")
  private @Nullable Integer everySeconds;

  @Option(
      names = "--min-size",
      paramLabel = "N",
      description = "Alert once for each group that has at least this many members.")
  private @Nullable Long minSize;

  private final Feed feed = new Feed(Instant.now());

  /** The indicators that {@link #definition} has left out. */
  Map<String, Integer> skipped() {
    return feed.skipped();
  }

  boolean isVerbatim() {
    return verbatim;
  }

  static boolean isPattern(String name) {
    return PATTERN.matcher(name).matches() || (name.startsWith("account:") && name.endsWith("@*"));
  }

  static boolean hasKind(String name) {
    return KIND.matcher(name).matches();
  }

  static boolean isNotAsLogged(String name) {
    return NOT_AS_LOGGED.matcher(name).find();
  }

  String id() {
    if (id != null) {
      // A shell expands "--file *.txt" to one file and an id.
      Path named = Path.of(id).toAbsolutePath().normalize();
      List<Path> read =
          Stream.of(file, targetFile)
              .filter(Objects::nonNull)
              .map(path -> path.toAbsolutePath().normalize())
              .toList();
      if (!read.isEmpty() && Files.isRegularFile(named) && !read.contains(named)) {
        throw new Failure(
            id + " is a file, and an option takes one file. Join the files, or choose another id.");
      }
      return id;
    } else if (file == null || file.toString().equals("-")) {
      throw new Failure("Give the watch an id: ringstream watch add ID --name ENTITY");
    }
    return String.valueOf(file.getFileName()).replaceFirst("\\.[^.]*$", "");
  }

  Watch.Definition definition() throws IOException {
    if (groupOf != null || minSize != null) {
      return onGroups();
    } else if (everySeconds != null) {
      throw new Failure("--every-seconds is for a watch with --group-of.");
    } else if (format != null && file == null) {
      throw new Failure("--format describes a --file: name one.");
    } else if (expireDays != null && expireDays < 1) {
      throw new Failure("--expire-days must be at least 1.");
    } else if (format != null && file != null) {
      feed.read(NameFiles.textOf(file), format);
    }
    var a = new ArrayList<>(joined(names, format == null ? file : null));
    List<String> b = joined(targets, targetFile);
    feed.watchAtEverySite(!b.isEmpty());
    Map<String, Instant> expiries = expiriesWith(a);
    a.addAll(feed.expiries().keySet());
    if (a.isEmpty() && !skipped().isEmpty()) {
      throw new Failure("None of the feed's indicators can be watched: " + describe(skipped()));
    } else if (a.isEmpty()) {
      throw new Failure(
          "There is nothing to watch: give --name, or a --file with names in it. For groups, give --group-of or --min-size.");
    } else if (targetFile != null && b.isEmpty()) {
      throw new Failure(targetFile + " has no names: add some, or leave --to-file out.");
    }
    return definitionOf(a, b.isEmpty() ? null : b, expiries);
  }

  private Watch.Definition onGroups() {
    if (!names.isEmpty()
        || !targets.isEmpty()
        || Stream.of(file, targetFile, format, expireDays).anyMatch(Objects::nonNull)) {
      throw new Failure("A watch with --group-of or --min-size takes no names, targets or expiry.");
    }
    String entity = groupOf == null ? null : readings(groupOf).toList().getLast();
    return definitionOf(List.of(), null, Map.of()).onGroups(entity, everySeconds, minSize);
  }

  private Watch.Definition definitionOf(
      List<String> a, @Nullable List<String> b, Map<String, Instant> expiries) {
    return new Watch.Definition(
        a,
        b,
        webhook,
        webhook == null ? null : System.getenv("RINGSTREAM_WEBHOOK_AUTHORIZATION"),
        null,
        view,
        eachNeighbor,
        maxAlerts,
        expiries,
        webhookFormat,
        null);
  }

  static String describe(Map<String, Integer> skipped) {
    return skipped.entrySet().stream()
        .map(kind -> kind.getKey() + " (" + Formatting.number(kind.getValue()) + ")")
        .collect(Collectors.joining("; ", "", "."));
  }

  /** A name that comes both with an expiry and without one gets the later of the two. */
  private Map<String, Instant> expiriesWith(List<String> undated) {
    var expiries = new HashMap<>(feed.expiries());
    undated.forEach(name -> expiries.put(name, Instant.MAX));
    if (expireDays != null) {
      Instant usual =
          Instant.now().truncatedTo(ChronoUnit.SECONDS).plus(Duration.ofDays(expireDays));
      expiries.replaceAll(
          (name, end) ->
              end.equals(Instant.MAX) ? Comparators.max(usual, feed.statedExpiry(name)) : end);
    }
    expiries.values().removeIf(Instant.MAX::equals);
    return expiries;
  }

  private List<String> joined(List<String> given, @Nullable Path more) throws IOException {
    var all = new ArrayList<>(given);
    if (more != null) {
      all.addAll(NameFiles.read(more, verbatim));
    }
    return all.stream().flatMap(WatchOptions::readings).toList();
  }

  /** A name that spells out a hidden character may have been copied as it was printed. */
  private static Stream<String> readings(String name) {
    String meant = Formatting.rearm(name);
    boolean isName =
        UTF_8.newEncoder().canEncode(meant) && meant.chars().noneMatch(Character::isISOControl);
    return isName && !meant.equals(name) ? Stream.of(name, meant) : Stream.of(name);
  }
}
