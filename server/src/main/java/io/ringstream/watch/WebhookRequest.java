package io.ringstream.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.ringstream.api.Alert;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/** One attempt to post an alert, signed as the Standard Webhooks specification describes. */
record WebhookRequest(Map<String, String> headers, byte[] body) {
  static WebhookRequest of(Webhook webhook, Alert alert, Instant now) {
    // A restored cluster numbers from 1 again, and a receiver must not drop those as repeats.
    String id = "alert_" + alert.number() + "_" + alert.at().toEpochMilli();
    String timestamp = Long.toString(now.getEpochSecond());
    String json = WebhookBodies.of(alert, webhook.format()).toString();
    var headers = new TreeMap<String, String>();
    headers.put("Content-Type", "application/json");
    headers.put("webhook-id", id);
    headers.put("webhook-timestamp", timestamp);
    headers.put("webhook-signature", signature(webhook.secret(), id, timestamp, json));
    if (webhook.authorization() != null) {
      headers.put("Authorization", webhook.authorization());
    }
    return new WebhookRequest(headers, json.getBytes(UTF_8));
  }

  static String signature(String secret, String id, String timestamp, String body) {
    byte[] key = Base64.getDecoder().decode(secret.substring(Webhook.SECRET_PREFIX.length()));
    byte[] mac =
        Hashing.hmacSha256(key).hashString(id + "." + timestamp + "." + body, UTF_8).asBytes();
    return "v1," + Base64.getEncoder().encodeToString(mac);
  }
}
