package io.ringstream.cli.remote;

import static picocli.CommandLine.ScopeType.INHERIT;

import io.ringstream.api.Secrets;
import io.ringstream.cli.local.Manifest;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import io.ringstream.client.SavedSignIns;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every command that talks to a cluster. */
public final class Remote {
  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(10);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      scope = INHERIT,
      description =
          "Nodes of the cluster. Default: $RINGSTREAM_URL, or else the running demo."
              + " A token is taken from $RINGSTREAM_TOKEN, or else from your sign-in.")
  private List<String> urls = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      scope = INHERIT,
      description = "The folder of a cluster on this machine, in place of --url.")
  private @Nullable Path dir;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      scope = INHERIT,
      description = "The cluster's ca.pem, for https URLs. Default: $RINGSTREAM_CA.")
  private @Nullable Path authority;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      scope = INHERIT,
      description = "How long to go on trying a request. Default: 10s, and 2m for a batch.")
  private @Nullable Duration timeout;

  @Option(names = "--json", scope = INHERIT, description = "Print JSON, for scripts.")
  private boolean json;

  /** Where {@code ringstream demo} keeps its cluster, unless it is told otherwise. */
  public static Path demoDir() {
    return Path.of(System.getProperty("user.home"), ".ringstream", "demo");
  }

  public Ringstream connect() throws IOException {
    return locate(USUAL_TIMEOUT).connect();
  }

  /** Connects with that secret, whatever token there may be. */
  public Ringstream connectWith(String secret) throws IOException {
    return locate(USUAL_TIMEOUT).token(secret).connect();
  }

  /** A sign-in is kept by URL. A cluster's folder has an admin token of its own. */
  public List<URI> urlsForSignIn() {
    if (dir != null || namedUrls().isEmpty()) {
      throw new Failure("A sign-in goes by the cluster's URL: give --url, or set RINGSTREAM_URL.");
    }
    return namedUrls();
  }

  public static boolean hasTokenInEnvironment() {
    return environment("RINGSTREAM_TOKEN") != null;
  }

  public Ringstream.Builder locate(Duration usualTimeout) throws IOException {
    Location location = location();
    return Ringstream.at(location.urls())
        .token(location.token())
        .authority(location.authority())
        .timeout(Objects.requireNonNullElse(timeout, usualTimeout));
  }

  /** Tells secrets apart, and is too short to show anything of one. */
  public String secretFingerprint() throws IOException {
    return Secrets.sha256("fingerprint " + location().token()).substring(0, 8);
  }

  public Terminal terminal() {
    return new Terminal(command.commandLine());
  }

  public boolean wantsJson() {
    return json;
  }

  /** Prints a result in the form that was asked for. */
  public void show(Object result, Consumer<Terminal> readably) {
    if (json) {
      terminal().json(result);
    } else {
      readably.accept(terminal());
    }
  }

  Location location() throws IOException {
    if (dir != null && !urls.isEmpty()) {
      throw new Failure("Both --dir and --url name a cluster: give only one.");
    }
    if (dir != null) {
      return Location.of(Manifest.read(dir));
    }
    List<URI> named = namedUrls();
    if (!named.isEmpty()) {
      String token =
          hasTokenInEnvironment()
              ? environment("RINGSTREAM_TOKEN")
              : SavedSignIns.ofThisUser().secretFor(named).orElse(null);
      return new Location(named, token, authority());
    }
    if (!Manifest.isIn(demoDir())) {
      throw new Failure("Say which cluster: give --url or --dir, or set RINGSTREAM_URL.");
    }
    return Location.of(Manifest.read(demoDir()));
  }

  private List<URI> namedUrls() {
    String inEnvironment = environment("RINGSTREAM_URL");
    List<String> named =
        urls.isEmpty() && inEnvironment != null ? List.of(inEnvironment.split(",")) : urls;
    return named.stream().map(Remote::url).toList();
  }

  private @Nullable Path authority() {
    String inEnvironment = environment("RINGSTREAM_CA");
    return authority == null && inEnvironment != null ? Path.of(inEnvironment) : authority;
  }

  private static URI url(String text) {
    if (!text.strip().matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?")) {
      throw new Failure(text + " is no node's URL: write one such as http://127.0.0.1:7400.");
    }
    return URI.create(text.strip());
  }

  private static @Nullable String environment(String name) {
    String value = System.getenv(name);
    return value == null || value.isBlank() ? null : value.strip();
  }
}
