package io.ringstream.gateway.endpoints;

import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import org.jspecify.annotations.Nullable;

/** The owner that a request names for a watch or a view. It need not exist, as in a restore. */
final class OwnerField {
  private static final int MAX_BYTES = 1_024;

  private OwnerField() {}

  static @Nullable String of(JsonBody body) {
    return body.has("owner")
        ? StrictDecoding.label("owner", body.text("owner"), 1, MAX_BYTES)
        : null;
  }
}
