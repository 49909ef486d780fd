package io.ringstream.ingest.format;

import com.fasterxml.jackson.core.JsonParser;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogSchema;
import java.io.IOException;

/**
 * Reads a log's record into {@code values}, and applies the log's rules to them. {@link
 * JsonRecordSplitter} first tries the schema's fast path, and then calls only {@code rules}.
 */
record SchemaReader(LogSchema schema, LogFieldValues values, Rules rules)
    implements JsonObjectParser.Reader {
  interface Rules {
    void apply() throws BadRecordException;
  }

  @Override
  public void read(JsonParser json) throws IOException, BadRecordException {
    schema.read(json, values);
    rules.apply();
  }

  int scan(byte[] bytes, int from, int limit) {
    return schema.scan(bytes, from, limit, values);
  }
}
