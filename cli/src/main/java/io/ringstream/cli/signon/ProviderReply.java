package io.ringstream.cli.signon;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.ringstream.cli.terminal.Failure;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the provider has put in the address to which it sends the browser back. */
final class ProviderReply {
  private final Map<String, List<String>> parameters;

  private ProviderReply(Map<String, List<String>> parameters) {
    this.parameters = parameters;
  }

  /** Empty unless the address answers the attempt with that state. */
  static Optional<ProviderReply> in(String address, String state) {
    try {
      return Optional.of(new ProviderReply(new QueryStringDecoder(address.strip()).parameters()))
          .filter(reply -> reply.get("state").equals(state));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** Fails with the provider's own words if it has refused. */
  String code() {
    if (get("code").isEmpty()) {
      throw new Failure(
          "The provider refused the sign-in (%s). %s"
              .formatted(get("error"), get("error_description"))
              .strip());
    }
    return get("code");
  }

  private String get(String name) {
    return parameters.getOrDefault(name, List.of("")).getFirst();
  }
}
