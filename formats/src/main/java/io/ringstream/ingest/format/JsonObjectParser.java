package io.ringstream.ingest.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.ringstream.ingest.format.field.BadRecordException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one record after another to the same Jackson parser, and replaces it when one breaks it.
 */
final class JsonObjectParser implements AutoCloseable {
  private static final int MAX_DEPTH = 64;
  private static final int MAX_KEY_BYTES = 256;
  private static final int MAX_NUMBER_DIGITS = 1000;
  private static final int MAX_DETAIL_CHARS = 160;

  /** A parser remembers every key that it has met, so it is not kept for long. */
  private static final int PARSER_LIFE_BYTES = 1 << 20;

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNameLength(MAX_KEY_BYTES)
                  .maxNumberLength(MAX_NUMBER_DIGITS)
                  .build())
          .build();

  interface Reader {
    /** Reads from just after an object's opening brace to its closing one. */
    void read(JsonParser json) throws IOException, BadRecordException;
  }

  private final Feed feed = new Feed();
  private @Nullable JsonParser parser;
  private int bytesParsed;

  void read(ByteBuffer object, Reader reader) throws IOException, BadRecordException {
    feed.record = object;
    bytesParsed += object.remaining();
    JsonParser json = parser == null ? JSON.createParser(feed) : parser;
    parser = json;
    boolean reusable = false;
    try {
      json.nextToken();
      reader.read(json);
      reusable = bytesParsed < PARSER_LIFE_BYTES;
    } catch (StreamConstraintsException e) {
      throw new BadRecordException(
          "JSON may nest %d deep, with keys of %d bytes and numbers of %d digits"
              .formatted(MAX_DEPTH, MAX_KEY_BYTES, MAX_NUMBER_DIGITS));
    } catch (JsonProcessingException e) {
      throw new BadRecordException("broken JSON: " + brief(e.getOriginalMessage()));
    } finally {
      if (!reusable) {
        close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (parser != null) {
      parser.close();
    }
    parser = null;
    bytesParsed = 0;
  }

  /** Jackson's message without its advice to programmers, and fit to print. */
  private static String brief(String message) {
    String plain = message.split(": enable `| \\(for | \\(not recognized|\n", 2)[0];
    return plain.substring(0, Math.min(plain.length(), MAX_DETAIL_CHARS)).replaceAll("[^ -~]", "?");
  }

  private static final class Feed extends InputStream {
    private ByteBuffer record = ByteBuffer.allocate(0);

    @Override
    public int read() {
      return record.hasRemaining() ? record.get() & 0xff : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      if (!record.hasRemaining()) {
        return -1;
      }
      int count = Math.min(length, record.remaining());
      record.get(into, offset, count);
      return count;
    }
  }
}
