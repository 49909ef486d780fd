package io.ringstream.cli.access;

import com.google.common.base.Joiner;
import com.google.common.primitives.Booleans;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import io.ringstream.api.SiteNames;
import io.ringstream.api.Token;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import io.ringstream.platform.config.UnitParser;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream token}. A secret alone goes to standard output, so a script can keep it. */
@Command(
    name = "token",
    description = {
      "List, create, limit, rotate or revoke the tokens that clients need.",
      "%n  ringstream token create branch-sensors --role sensor --site branch",
      "  ringstream token limit branch-sensors --sensor-prefix branch- --no-tags --rate 5000%n"
    })
public final class TokenCommand implements Callable<Integer> {
  private static final String NEVER = "never";
  private static final String EXPIRY =
      "When it ends: in a period such as 90d, at a time such as 2027-06-30T00:00:00Z, or never.";

  @Mixin private Remote remote;

  static final class LimitOptions {
    @Option(
        names = "--sensor-prefix",
        paramLabel = "TEXT",
        description = "The sensor of each link must begin with this.")
    @Nullable String sensorPrefix;

    @Option(
        names = "--tag",
        paramLabel = "TAG",
        description = "Links may have only the tags that are named. May be repeated.")
    List<String> tags = new ArrayList<>();

    @Option(names = "--no-tags", description = "Links may have no tags.")
    boolean noTags;

    @Option(
        names = "--any-tags",
        description = "Links may have any tags, even those that holds keep.")
    boolean anyTags;

    @Option(
        names = "--rate",
        paramLabel = "LINKS",
        description = "Links a second at most, over the whole cluster.")
    @Nullable Long linksPerSecond;

    @Option(
        names = "--tag-prefix",
        paramLabel = "TEXT",
        description = "For a hunter: every tag that it gives must begin with this.")
    @Nullable String tagPrefix;

    /** Setting a rate must not allow all tags by the way. */
    Token.Limits limits(Token.Limits present) {
      if (Booleans.countTrue(noTags, anyTags, !tags.isEmpty()) > 1) {
        throw new Failure("Give only one of --tag, --no-tags and --any-tags.");
      }
      List<String> allowed = noTags || !tags.isEmpty() ? tags : present.tags();
      return new Token.Limits(sensorPrefix, anyTags ? null : allowed, linksPerSecond, tagPrefix);
    }
  }

  @Override
  public Integer call() throws IOException {
    list();
    return Exit.OK;
  }

  @Command(description = "List the tokens.")
  void list() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      List<Token> tokens = cluster.tokens().list();
      remote.show(Map.of("tokens", tokens), terminal -> terminal.table(rows(tokens)));
    }
  }

  @Command(description = "Create a token, and print its secret. It is shown only this once.")
  void create(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description =
                  "sensor (sends), viewer (asks), hunter (also tags, and has its own watches and views), analyst (also mutes and cuts) or admin.")
          Token.Role role,
      @Option(
              names = "--site",
              paramLabel = "SITE",
              description =
                  "The site of every log that it sends, as in host:SITE/10.0.0.5, or '' for the main network.")
          @Nullable String site,
      @Mixin FactOptions stated,
      @Option(names = "--expires", paramLabel = "TIME", defaultValue = NEVER, description = EXPIRY)
          String expires)
      throws IOException {
    Instant end = expiry(expires);
    try (Ringstream cluster = remote.connect()) {
      List<Token> existing = cluster.tokens().list();
      if (existing.stream().anyMatch(token -> token.name().equals(name))) {
        throw new Refusal(
            Code.CONFLICT,
            "There is a token named " + name + " already: rotate it, or revoke it first.");
      }
      Map<SenderFact, String> facts = stated.facts();
      if (site != null) {
        facts.put(SenderFact.SITE, site);
      } else if (SiteNames.mustBeStated(role, existing)) {
        throw SiteNames.notStated();
      }
      if (role == Token.Role.SENSOR) {
        FactOptions.askForOthers(name, facts, System.console(), remote.terminal());
      }
      issue(name, keep -> cluster.tokens().create(name, role, facts, end, keep));
    }
  }

  @Command(
      description =
          "Replace the limits of a sensor's or a hunter's token. Its tags stay unless they are given, and any other limit is lifted.")
  void limit(@Parameters(paramLabel = "NAME") String name, @Mixin LimitOptions options)
      throws IOException {
    try (Ringstream cluster = remote.connect()) {
      Token.Limits limits = cluster.tokens().changeLimits(name, options::limits);
      remote.show(
          Map.of("name", name, "limits", limits),
          terminal -> terminal.print(name + ": " + describe(limits)));
    }
  }

  @Command(description = "Set the site of every log that a token sends from now on.")
  void site(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "SITE", description = "The empty one is the main network.")
          String site)
      throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.tokens().setSite(name, site);
      remote.show(
          Map.of("name", name, "site", site),
          terminal ->
              terminal.print(
                  name
                      + (site.isEmpty()
                          ? " is in the main network."
                          : " has the site " + site + ".")));
    }
  }

  @Command(
      description =
          "State what a token's logs do not say. It keeps what is not given, and '' removes a fact.")
  void state(@Parameters(paramLabel = "NAME") String name, @Mixin FactOptions stated)
      throws IOException {
    Map<SenderFact, String> facts = stated.facts();
    if (facts.isEmpty()) {
      throw new Failure("Give --time-zone, --columns, --realm or --default-format.");
    }
    try (Ringstream cluster = remote.connect()) {
      cluster.tokens().state(name, facts);
      remote.show(
          Map.of("name", name),
          terminal ->
              terminal.print("That holds for every log that " + name + " sends from now on."));
    }
  }

  @Command(description = "Set when a token ends. One that has expired can be given more time.")
  void expire(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "TIME", description = EXPIRY) String expires)
      throws IOException {
    Instant end = expiry(expires);
    try (Ringstream cluster = remote.connect()) {
      cluster.tokens().setExpiry(name, end);
      String outcome =
          end == null ? " never expires." : " expires at " + Formatting.time(end) + ".";
      remote.show(
          Map.of("name", name, "expires_at", Objects.toString(end, NEVER)),
          terminal -> terminal.print(name + outcome));
    }
  }

  @Command(description = "Print a new secret for a token. The old one works until it is retired.")
  void rotate(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      issue(name, keep -> cluster.tokens().rotate(name, keep));
      remote.terminal().note("Once every client has it, run: ringstream token retire " + name);
    }
  }

  @Command(description = "End the old secret of a token that has been rotated.")
  void retire(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.tokens().retire(name);
      remote.show(
          Map.of("retired", name),
          terminal -> terminal.print("Only the newest secret of " + name + " works now."));
    }
  }

  @Command(description = "End a token, on every node.")
  void revoke(@Parameters(paramLabel = "NAME") String name) throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.tokens().revoke(name);
      remote.show(Map.of("revoked", name), terminal -> terminal.print("Revoked " + name + "."));
    }
  }

  private void issue(String name, Consumer<Consumer<String>> change) {
    var isShown = new AtomicBoolean();
    try {
      change.accept(
          secret -> {
            reveal(name, secret);
            isShown.set(true);
          });
    } catch (Refusal refusal) {
      if (isShown.get()) {
        remote
            .terminal()
            .note(
                refusal.isInDoubt()
                    ? "That secret may or may not be valid: keep it, and try it."
                    : "That secret is not valid: throw it away.");
      }
      throw refusal;
    }
  }

  /** Before the cluster has the secret: output may fail, and a rotation cannot be undone. */
  private void reveal(String name, String secret) {
    try {
      remote.show(Map.of("name", name, "secret", secret), terminal -> terminal.print(secret));
    } catch (CancellationException _) {
      throw new Failure("The secret could not be written, so nothing was changed.");
    }
  }

  private static @Nullable Instant expiry(String text) {
    if (text.equals(NEVER)) {
      return null;
    }
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    try {
      Instant end = text.contains(":") ? Instant.parse(text) : now.plus(UnitParser.duration(text));
      if (end.isBefore(now)) {
        throw new Failure(text + " has passed already.");
      }
      return end;
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException _) {
      throw new Failure(text + " is no expiry: write 90d, 2027-06-30T00:00:00Z or never.");
    }
  }

  private static String describeExpiry(Token token) {
    return token.expiresAt() == null
        ? NEVER
        : Formatting.time(token.expiresAt())
            + (token.hasExpired(InstantSource.system()) ? " (expired)" : "");
  }

  private static String describe(Token.Limits limits) {
    var parts = new StringJoiner("; ").setEmptyValue("no limits");
    if (limits.sensorPrefix() != null) {
      parts.add("sensors " + limits.sensorPrefix() + "*");
    }
    if (limits.tags() != null) {
      parts.add(limits.tags().isEmpty() ? "no tags" : "tags " + String.join(", ", limits.tags()));
    }
    if (limits.linksPerSecond() != null) {
      parts.add(Formatting.count(limits.linksPerSecond(), "link") + " a second");
    }
    if (limits.tagPrefix() != null) {
      parts.add("tags " + limits.tagPrefix() + "*");
    }
    return parts.toString();
  }

  private static List<List<String>> rows(List<Token> tokens) {
    return Stream.concat(
            Stream.of(
                List.of("NAME", "ROLE", "ISSUED", "BY", "EXPIRES", "SITE", "LIMITS", "FACTS", "")),
            tokens.stream()
                .map(
                    token ->
                        List.of(
                            token.name(),
                            Formatting.word(token.role()),
                            Formatting.time(token.createdAt()),
                            token.createdBy(),
                            describeExpiry(token),
                            token.site(),
                            describe(token.limits()),
                            Joiner.on(" ").withKeyValueSeparator("=").join(token.facts()),
                            token.previousSha256() == null ? "" : "its old secret still works")))
        .toList();
  }
}
