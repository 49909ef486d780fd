package io.ringstream.cli.access;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The names that every node's certificate has besides its own. They are kept beside the authority,
 * so that added nodes and renewed certificates get them too.
 */
final class BalancerNames {
  private static final String FILE = "balancer-names";

  private BalancerNames() {}

  static List<String> read(Path dir) throws IOException {
    Path file = dir.resolve(FILE);
    return Files.exists(file) ? checked(Files.readAllLines(file)) : List.of();
  }

  static void write(Path dir, List<String> names) throws IOException {
    Files.write(dir.resolve(FILE), checked(names));
  }

  private static List<String> checked(List<String> given) {
    List<String> names = given.stream().map(String::strip).filter(it -> !it.isEmpty()).toList();
    for (String name : names) {
      boolean isAddress = InetAddresses.isInetAddress(name) || InetAddresses.isUriInetAddress(name);
      if (!isAddress && !(name.matches("[\\w.-]*\\w") && InternetDomainName.isValid(name))) {
        throw new Failure(
            name
                + " cannot be a balancer's name: give a host name or an address, without a scheme or a port.");
      }
    }
    return names;
  }
}
