package io.ringstream.cli.signon;

import io.ringstream.api.SignOn;
import io.ringstream.api.Token;
import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code sign-on set}. The secret comes from a file, so no shell remembers it. */
final class SignOnOptions {
  /** A group's own name may have equals signs, as in LDAP. */
  private static final Pattern GRANT =
      Pattern.compile("(.+)=(viewer|hunter|analyst|admin)(?::(.+))?");

  @Option(
      names = "--issuer",
      required = true,
      paramLabel = "URL",
      description = "The provider, spelled as in its discovery document.")
  private String issuer = "";

  @Option(
      names = "--client-id",
      required = true,
      paramLabel = "ID",
      description = "The id under which the provider knows the cluster.")
  private String clientId = "";

  @Option(
      names = "--client-secret-file",
      paramLabel = "FILE",
      description = "Holds the client secret. Default: keep the one that is stored.")
  private @Nullable Path secretFile;

  @Option(names = "--no-client-secret", description = "The client is a public one.")
  private boolean isPublic;

  @Option(
      names = "--group",
      required = true,
      paramLabel = "GROUP=ROLE",
      description =
          "Gives a group the role viewer, hunter, analyst or admin. With hunter:PREFIX, its tags"
              + " must begin so. May be repeated.")
  private List<String> groups = new ArrayList<>();

  @Option(
      names = "--scope",
      paramLabel = "SCOPE",
      description = "Asked for besides openid, email and profile. May be repeated.")
  private List<String> scopes = new ArrayList<>();

  @Option(
      names = "--name-claim",
      paramLabel = "CLAIM",
      description = "The claim that names a person. Default: ${DEFAULT-VALUE}.")
  private String nameClaim = SignOn.Settings.USUAL_NAME_CLAIM;

  @Option(
      names = "--groups-claim",
      paramLabel = "CLAIM",
      description = "The claim that lists a person's groups. Default: ${DEFAULT-VALUE}.")
  private String groupsClaim = SignOn.Settings.USUAL_GROUPS_CLAIM;

  @Option(
      names = "--session",
      paramLabel = "TIME",
      description = "How long a sign-in lasts, up to 7d. Default: 12h.")
  private Duration session = Duration.ofSeconds(SignOn.Settings.USUAL_SESSION_SECONDS);

  @Option(
      names = "--provider-ca",
      paramLabel = "FILE",
      description = "The authority of the provider's certificate, as PEM. Default: Java's list.")
  private @Nullable Path providerCa;

  SignOn.Settings settings() throws IOException {
    return new SignOn.Settings(
        issuer,
        clientId,
        groups.stream().map(SignOnOptions::grant).toList(),
        Stream.concat(SignOn.Settings.USUAL_SCOPES.stream(), scopes.stream()).distinct().toList(),
        nameClaim,
        groupsClaim,
        session.toSeconds(),
        providerCa == null ? null : read(providerCa));
  }

  /** Null if the stored one is to stay. */
  @Nullable String clientSecret() throws IOException {
    if (secretFile == null) {
      return isPublic ? "" : null;
    }
    if (isPublic) {
      throw new Failure("Give --client-secret-file or --no-client-secret, but not both.");
    }
    return read(secretFile);
  }

  /** Files from Windows begin with a byte order mark. */
  private static String read(Path file) throws IOException {
    String text = Files.readString(file).replace("\uFEFF", "").strip();
    if (text.isEmpty()) {
      throw new Failure(file + " is empty.");
    }
    return text;
  }

  private static SignOn.Grant grant(String text) {
    Matcher parts = GRANT.matcher(text);
    if (!parts.matches()) {
      throw new Failure(
          "--group " + text + " must end in =viewer, =hunter, =hunter:PREFIX, =analyst or =admin.");
    }
    Token.Role role = Token.Role.valueOf(parts.group(2).toUpperCase(Locale.ROOT));
    return new SignOn.Grant(parts.group(1), role, parts.group(3));
  }
}
