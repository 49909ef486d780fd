package io.ringstream.watch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.ringstream.api.Alert;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.api.Watch;
import java.math.BigDecimal;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** An alert in the form that its receiver accepts. */
final class WebhookBodies {
  private WebhookBodies() {}

  static JsonNode of(Alert alert, Watch.@Nullable Format format) {
    return switch (format) {
      case null -> Json.MAPPER.valueToTree(alert);
      case SLACK ->
          Json.MAPPER
              .createObjectNode()
              .put("text", textOf(alert))
              .put("mrkdwn", false)
              .put("unfurl_links", false)
              .put("unfurl_media", false);
      case SPLUNK ->
          Json.MAPPER
              .createObjectNode()
              .putRawValue(
                  "time",
                  new RawValue(BigDecimal.valueOf(alert.at().toEpochMilli(), 3).toPlainString()))
              .put("source", "ringstream")
              .put("sourcetype", "ringstream:alert")
              .set("event", Json.MAPPER.valueToTree(alert));
    };
  }

  private static String textOf(Alert alert) {
    String text =
        "Alert %d of the watch %s: %s %s."
            .formatted(
                alert.number(),
                inert(alert.watch()),
                inert(alert.a()),
                alert.predicate(WebhookBodies::inert));
    var lines = new StringJoiner("\n").add(text);
    alert.evidence().forEach(link -> lines.add(textOf(link)));
    if (alert.console() != null) {
      lines.add(alert.console().replace("&", "&amp;"));
    }
    return lines.toString();
  }

  private static String textOf(Link link) {
    return "Link from %s to %s at %s, kind \"%s\", sensor \"%s\"."
        .formatted(
            inert(link.src()),
            inert(link.dst()),
            link.time(),
            inert(link.kind()),
            inert(link.sensor()));
  }

  /** Attackers choose names, and Slack must make neither a mention nor a hyperlink of one. */
  private static String inert(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace(".", "[.]")
        .replace("://", "[:]//")
        .replaceAll("\\p{Cf}", "\uFFFD");
  }
}
