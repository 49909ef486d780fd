package io.ringstream.platform.rpc;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.ringstream.platform.codec.CborCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A record on its way to another node. Its long arrays of bytes travel beside it as <i>loads</i>,
 * and only their numbers stand in the record. So a bundle or a journal's frames go to the socket as
 * they are, where encoding would copy them four times; nobody may change them meanwhile.
 */
public record EncodedMessage(byte[] record, List<byte[]> loads) {
  private static final int MIN_LOAD_BYTES = 4096;

  private static final ObjectMapper MAPPER =
      CborCodec.newMapper()
          .registerModule(
              new SimpleModule()
                  .addSerializer(byte[].class, new Unloading())
                  .addDeserializer(byte[].class, new Loading()));

  private static final ClassValue<ObjectReader> READERS =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
          return MAPPER.readerFor(type);
        }
      };

  public static EncodedMessage of(byte[] record) {
    return new EncodedMessage(record, List.of());
  }

  static EncodedMessage encode(Object value) {
    var loads = new ArrayList<byte[]>();
    return new EncodedMessage(
        CborCodec.encode(value, MAPPER.writer().withAttribute(EncodedMessage.class, loads)), loads);
  }

  /** Throws {@link IllegalArgumentException} if it is no such record. */
  public <T> T decode(Class<T> type) {
    return CborCodec.decode(
        record, type, READERS.get(type).withAttribute(EncodedMessage.class, this));
  }

  int bytes() {
    int bytes = record.length;
    for (byte[] load : loads) {
      bytes += load.length;
    }
    return bytes;
  }

  private static final class Unloading extends JsonSerializer<byte[]> {
    @Override
    @SuppressWarnings("unchecked") // The list that encode has put there.
    public void serialize(byte[] bytes, JsonGenerator out, SerializerProvider context)
        throws IOException {
      if (bytes.length < MIN_LOAD_BYTES) {
        out.writeBinary(bytes);
      } else {
        var loads = (List<byte[]>) context.getAttribute(EncodedMessage.class);
        out.writeNumber(loads.size());
        loads.add(bytes);
      }
    }
  }

  private static final class Loading extends JsonDeserializer<byte[]> {
    @Override
    public byte[] deserialize(JsonParser in, DeserializationContext context) throws IOException {
      if (!in.hasToken(JsonToken.VALUE_NUMBER_INT)) {
        return in.getBinaryValue();
      }
      List<byte[]> loads = ((EncodedMessage) context.getAttribute(EncodedMessage.class)).loads();
      if (in.getIntValue() < 0 || in.getIntValue() >= loads.size()) {
        throw new IOException("there is no load " + in.getIntValue());
      }
      return loads.get(in.getIntValue());
    }
  }
}
