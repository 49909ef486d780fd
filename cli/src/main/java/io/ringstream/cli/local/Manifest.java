package io.ringstream.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.ringstream.api.Json;
import io.ringstream.cli.access.OwnerOnly;
import io.ringstream.client.Ringstream;
import io.ringstream.platform.config.StartupException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code cluster.json}: where a local cluster's nodes are.
 *
 * @param ca the certificate that clients must trust, if the nodes use TLS
 * @param pin the core of node 0, if each node is kept to a core
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Manifest(
    @Nullable String token, @Nullable String ca, @Nullable Integer pin, List<Node> nodes) {
  private static final String NAME = "cluster.json";

  /** {@code pid} is of the node's latest process, which may have ended; 0 if it never had one. */
  public record Node(int id, URI url, long pid, String data) {}

  public static boolean isIn(Path dir) {
    return Files.exists(dir.resolve(NAME));
  }

  public static Manifest read(Path dir) throws IOException {
    requireIn(dir);
    return Json.MAPPER.readValue(dir.resolve(NAME).toFile(), Manifest.class);
  }

  static void requireIn(Path dir) {
    if (!isIn(dir)) {
      throw new StartupException(
          "There is no cluster in " + dir + ": name the --dir that \"local start\" was given.");
    }
  }

  public List<URI> urls() {
    return nodes.stream().map(Node::url).toList();
  }

  /** A client of those nodes, with the admin token. */
  public Ringstream.Builder client(List<URI> urls) throws IOException {
    return Ringstream.at(urls).token(token).authority(ca == null ? null : Path.of(ca));
  }

  Manifest withPid(int id, long pid) {
    var changed = new ArrayList<>(nodes);
    changed.set(id, new Node(id, nodes.get(id).url(), pid, nodes.get(id).data()));
    return new Manifest(token, ca, pin, List.copyOf(changed));
  }

  void write(Path dir) throws IOException {
    OwnerOnly.write(
        dir.resolve(NAME),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }
}
