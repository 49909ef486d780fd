package io.ringstream.client;

import io.ringstream.api.Secrets;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The secrets that {@code ringstream login} has saved. Each URL has a file, so a secret is found
 * only by those who name the cluster that it is for. The Python library reads the same files.
 */
public record SavedSignIns(Path folder) {
  /** In {@code $RINGSTREAM_SIGN_INS}, or else in {@code ~/.ringstream/sign-ins}. */
  public static SavedSignIns ofThisUser() {
    String named = System.getenv().getOrDefault("RINGSTREAM_SIGN_INS", "");
    // As for Python and the shell, $HOME goes before the account's home.
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return new SavedSignIns(
        named.isEmpty() ? Path.of(home, ".ringstream", "sign-ins") : Path.of(named));
  }

  public Path fileFor(URI node) {
    return folder.resolve(Secrets.sha256(node.toString().replaceFirst("/+$", "")));
  }

  /** The secret of the first of those nodes that has one. */
  public Optional<String> secretFor(List<URI> nodes) throws IOException {
    Optional<Path> file = nodes.stream().map(this::fileFor).filter(Files::exists).findFirst();
    return file.isEmpty() ? Optional.empty() : Optional.of(Files.readString(file.get()).strip());
  }
}
