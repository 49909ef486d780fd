package io.ringstream.gateway.agents;

import com.google.common.collect.Iterables;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.request.Dialect;
import io.ringstream.gateway.request.HttpReply;
import io.ringstream.gateway.request.ItemRefusals;
import io.ringstream.ingest.format.AgentBody;
import io.ringstream.ingest.format.BulkBody;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Elasticsearch's protocol as the official libraries need it, for one request. Their helpers give
 * up at a 429 or 503 for the whole request, so each item gets a 429 of its own. A busy node refuses
 * a body without parsing it, so the items are counted by their lines.
 */
final class LibraryDialect implements Dialect, ItemRefusals {
  /** The member of a refusal that has the number of items, if the body was parsed. */
  private static final String ITEMS = "items";

  /** In <code>{"delete":</code>, the only action without a document. */
  private static final int COLUMN_OF_INITIAL = 2;

  private final Dialect elasticsearch;
  private boolean isCountable;
  private int lines;
  private int column;

  LibraryDialect(Dialect elasticsearch, boolean isCompressed) {
    this.elasticsearch = elasticsearch;
    this.isCountable = !isCompressed;
  }

  /** Adds what parsing has shown, since the lines of a compressed body cannot be counted. */
  static Refusal withItemsOf(BulkBody body, Refusal refusal) {
    if (!body.isWhollyRead() || body.items().stream().anyMatch(BulkBody.Item::isDelete)) {
      return refusal;
    }
    var where = new HashMap<>(refusal.where());
    where.put(ITEMS, body.eventCount());
    return new Refusal(refusal.code(), refusal.detail(), where);
  }

  @Override
  public String asBearer(String authorization) {
    return elasticsearch.asBearer(authorization);
  }

  @Override
  public HttpReply refusal(Refusal refusal) {
    return elasticsearch.refusal(refusal);
  }

  @Override
  public ItemRefusals byItem() {
    return this;
  }

  @Override
  public void count(ByteBuffer piece) {
    for (int at = piece.position(); at < piece.limit() && isCountable; at++) {
      byte next = piece.get(at);
      if (next == '\n') {
        column = 0;
      } else if (column == 0) {
        column = next == '\r' || next == ' ' ? 0 : 1;
        lines += column;
      } else if (column++ == COLUMN_OF_INITIAL && lines % 2 == 1) {
        isCountable = next == 'i' || next == 'c' || next == 'u';
      }
    }
  }

  @Override
  public Optional<HttpReply> reply(Refusal refusal) {
    int counted = isCountable && lines % 2 == 0 ? lines / 2 : 0;
    int count = refusal.where().get(ITEMS) instanceof Integer parsed ? parsed : counted;
    if (count == 0 || count > AgentBody.MAX_EVENTS) {
      return Optional.empty();
    }
    Iterable<BulkBody.Item> items =
        Iterables.concat(
            List.of(held(refusal.detail())), Collections.nCopies(count - 1, held("as the first")));
    return Optional.of(
        new HttpReply(
            200, ElasticsearchApi.HEADERS, new BulkReply(items, 0, Duration.ZERO, true, false)));
  }

  private static BulkBody.Item held(String reason) {
    return new BulkBody.Item("index", "", "", reason, true);
  }
}
