package io.ringstream.gateway.agents;

import static java.util.Objects.requireNonNullElse;

import io.vertx.core.http.HttpServerRequest;
import java.util.regex.Pattern;

/** The kinds of client of the bulk API, by the refusals after which they send a record again. */
enum BulkClient {
  /** The official libraries' helpers try again only the items that have 429. */
  LIBRARY,
  /** Beats and Logstash try again after either kind of refusal. */
  ELASTIC_SHIPPER,
  /** By default, it drops the items that have 429. */
  VECTOR,
  /** After any failed item it sends the whole request again, with the items that were saved. */
  FLUENT_BIT,
  /** It ignores the items. */
  RSYSLOG,
  /** It may read nothing but the status, as syslog-ng does. */
  UNKNOWN;

  private static final Pattern OF_LIBRARY =
      Pattern.compile(
          "(elastic|elasticsearch|elastic-transport|opensearch)-j(s|ava)/|Apache-HttpAsyncClient/");

  private static final Pattern OF_ELASTIC_SHIPPER =
      Pattern.compile("(?i)Elastic-\\w+beat/|Logstash/");

  static BulkClient of(HttpServerRequest request) {
    String agent = requireNonNullElse(request.getHeader("User-Agent"), "");
    if (RsyslogDialect.fits(request)) {
      return RSYSLOG;
    } else if (agent.startsWith("Fluent-Bit") || agent.startsWith("aws-fluent-bit")) {
      return FLUENT_BIT;
    } else if (agent.startsWith("Vector/")) {
      return VECTOR;
    } else if (OF_ELASTIC_SHIPPER.matcher(agent).lookingAt()) {
      return ELASTIC_SHIPPER;
    }
    return OF_LIBRARY.matcher(agent).lookingAt() ? LIBRARY : UNKNOWN;
  }

  boolean retriesItems() {
    return this == LIBRARY || this == ELASTIC_SHIPPER;
  }

  /** Whether it does without the fields of an item that only the official Java clients need. */
  boolean takesTerseItems(boolean filtersReply) {
    return switch (this) {
      case LIBRARY -> false;
      case ELASTIC_SHIPPER, UNKNOWN -> filtersReply;
      case VECTOR, FLUENT_BIT, RSYSLOG -> true;
    };
  }
}
