package io.ringstream.ring.protocol;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a list of entity lookups travel as one array of bytes. Watches send 100,000 a second
 * through every stage, and as records with named fields those took over a quarter of the nodes'
 * time.
 *
 * <pre>
 * label 2 x i64 | 0                                                  no stage has seen it yet
 * label 2 x i64 | 1 | id 2 x i64 | size i64 | stage i32 | block i32 | first i32
 * </pre>
 */
@Retention(RetentionPolicy.RUNTIME)
@JacksonAnnotationsInside
@JsonSerialize(using = EntityLookupCodec.Packer.class)
@JsonDeserialize(using = EntityLookupCodec.Unpacker.class)
@interface EntityLookupCodec {
  /** Writes the format above. */
  final class Packer extends JsonSerializer<List<EntityLookup>> {
    private static final int MAX_BYTES_EACH = 5 * Long.BYTES + 1 + 3 * Integer.BYTES;

    @Override
    public void serialize(
        List<EntityLookup> entityLookups, JsonGenerator out, SerializerProvider context)
        throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate(entityLookups.size() * MAX_BYTES_EACH);
      for (EntityLookup one : entityLookups) {
        bytes.putLong(one.label().high()).putLong(one.label().low());
        if (one.equals(EntityLookup.of(one.label()))) {
          bytes.put((byte) 0);
        } else {
          bytes.put((byte) 1).putLong(one.id().high()).putLong(one.id().low()).putLong(one.size());
          bytes.putInt(one.stage()).putInt(one.block()).putInt(one.first());
        }
      }
      out.writeBinary(bytes.array(), 0, bytes.position());
    }
  }

  /** Reads the format above. */
  final class Unpacker extends JsonDeserializer<List<EntityLookup>> {
    @Override
    public List<EntityLookup> deserialize(JsonParser in, DeserializationContext context)
        throws IOException {
      ByteBuffer bytes = ByteBuffer.wrap(in.getBinaryValue());
      var entityLookups = new ArrayList<EntityLookup>();
      try {
        while (bytes.hasRemaining()) {
          var label = new Label(bytes.getLong(), bytes.getLong());
          entityLookups.add(
              bytes.get() == 0
                  ? EntityLookup.of(label)
                  : new EntityLookup(
                      label,
                      new Label(bytes.getLong(), bytes.getLong()),
                      bytes.getLong(),
                      bytes.getInt(),
                      bytes.getInt(),
                      bytes.getInt()));
        }
      } catch (BufferUnderflowException cutShort) {
        throw new IOException("the sightings are cut short", cutShort);
      }
      return entityLookups;
    }
  }
}
