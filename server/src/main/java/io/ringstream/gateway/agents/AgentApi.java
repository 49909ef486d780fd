package io.ringstream.gateway.agents;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.ringstream.gateway.request.Dialect;
import io.ringstream.gateway.request.Route;
import io.vertx.core.http.HttpServerRequest;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The routes of another product's protocol, which are no part of {@code docs/openapi.yaml}. */
public interface AgentApi extends Dialect {
  /** Returns null if the request is not of this protocol. */
  @Nullable Route find(HttpServerRequest request);

  /** How the client that sent this request must be refused. */
  default Dialect dialectOf(HttpServerRequest request) {
    return this;
  }

  /** The token is the password of any user, the secret of any API key, or Splunk's token. */
  @Override
  default String asBearer(String authorization) {
    int space = authorization.indexOf(' ');
    String value = authorization.substring(space + 1).strip();
    return switch (Ascii.toLowerCase(authorization.substring(0, space + 1))) {
      case "splunk " -> "Bearer " + value;
      case "basic ", "apikey " -> "Bearer " + secretIn(value);
      default -> authorization;
    };
  }

  private static String secretIn(String base64) {
    try {
      String pair = new String(Base64.getDecoder().decode(base64), UTF_8);
      return pair.substring(pair.indexOf(':') + 1);
    } catch (IllegalArgumentException notBase64) {
      return "";
    }
  }
}
