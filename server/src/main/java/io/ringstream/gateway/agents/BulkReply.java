package io.ringstream.gateway.agents;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Streams;
import io.ringstream.api.Json;
import io.ringstream.gateway.request.ReplyBody;
import io.ringstream.ingest.format.BulkBody;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;

/**
 * The reply to a bulk request, with a result for each item. It can be hundreds of times as long as
 * the request, so a long one is written only as fast as its client reads.
 */
final class BulkReply implements ReplyBody {
  private final Iterable<BulkBody.Item> items;
  private final long heldBytes;
  private final Duration took;
  private final boolean hasErrors;
  private final boolean isTerse;
  private final long length;

  /**
   * @param heldBytes the heap that the items take
   * @param hasErrors whether the client is to look for failed items
   * @param isTerse whether to leave out the fields that only the official Java clients need
   */
  BulkReply(
      Iterable<BulkBody.Item> items,
      long heldBytes,
      Duration took,
      boolean hasErrors,
      boolean isTerse) {
    this.items = items;
    this.heldBytes = heldBytes;
    this.took = took;
    this.hasErrors = hasErrors;
    this.isTerse = isTerse;
    this.length = Streams.stream(slices()).mapToLong(ByteBuffer::remaining).sum();
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public long heldBytes() {
    return heldBytes;
  }

  @Override
  public Iterator<ByteBuffer> slices() {
    try {
      return new Slices();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Slices implements Iterator<ByteBuffer> {
    private final Iterator<BulkBody.Item> rest = items.iterator();
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final JsonGenerator json = Json.MAPPER.createGenerator(bytes);

    Slices() throws IOException {
      json.writeStartObject();
      json.writeNumberField("took", took.toMillis());
      json.writeBooleanField("errors", hasErrors);
      json.writeArrayFieldStart("items");
    }

    @Override
    public boolean hasNext() {
      return !json.isClosed();
    }

    @Override
    public ByteBuffer next() {
      try {
        while (rest.hasNext() && bytes.size() < SLICE_BYTES / 2) {
          BulkBody.Item item = rest.next();
          json.writeStartObject();
          json.writeObjectFieldStart(item.action());
          write(item, isTerse, json);
          json.writeEndObject();
          json.writeEndObject();
        }
        if (!rest.hasNext()) {
          json.writeEndArray();
          json.writeEndObject();
          json.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      ByteBuffer slice = ByteBuffer.wrap(bytes.toByteArray());
      bytes.reset();
      return slice;
    }
  }

  private static void write(BulkBody.Item item, boolean isTerse, JsonGenerator json)
      throws IOException {
    if (!isTerse) {
      json.writeStringField("_index", item.index());
      json.writeStringField("_id", item.id());
    }
    if (item.fault() != null) {
      // Of an item's statuses, 429 is the only one after which every client tries again.
      json.writeNumberField("status", item.mayRetry() ? 429 : 400);
      json.writeObjectFieldStart("error");
      json.writeStringField(
          "type", item.mayRetry() ? ElasticsearchApi.REJECTED : "document_parsing_exception");
      json.writeStringField("reason", item.fault());
      json.writeEndObject();
      return;
    }
    json.writeNumberField("status", 201);
    if (!isTerse) {
      json.writeNumberField("_version", 1);
      json.writeStringField("result", "created");
      json.writeFieldName("_shards");
      json.writeRawValue("{\"total\":1,\"successful\":1,\"failed\":0}");
    }
  }
}
