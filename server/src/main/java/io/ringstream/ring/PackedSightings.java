package io.ringstream.ring;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import io.ringstream.forest.Label;
import io.ringstream.forest.Sighting;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a list of sightings travel as one array of bytes. Watches send 100,000 a second through
 * every stage, and as records with named fields those took over a quarter of the nodes' time.
 *
 * <pre>
 * label 2 x i64 | 0                                                  no stage has seen it yet
 * label 2 x i64 | 1 | size i64 | stage i32 | block i32 | first i32
 * </pre>
 */
@Retention(RetentionPolicy.RUNTIME)
@JacksonAnnotationsInside
@JsonSerialize(using = PackedSightings.Packer.class)
@JsonDeserialize(using = PackedSightings.Unpacker.class)
@interface PackedSightings {
  /** Writes the layout above. */
  final class Packer extends JsonSerializer<List<Sighting>> {
    private static final int MAX_BYTES_EACH = 3 * Long.BYTES + 1 + 3 * Integer.BYTES;

    @Override
    public void serialize(List<Sighting> sightings, JsonGenerator out, SerializerProvider context)
        throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate(sightings.size() * MAX_BYTES_EACH);
      for (Sighting one : sightings) {
        bytes.putLong(one.label().high()).putLong(one.label().low());
        if (one.equals(Sighting.of(one.label()))) {
          bytes.put((byte) 0);
        } else {
          bytes.put((byte) 1).putLong(one.size());
          bytes.putInt(one.stage()).putInt(one.block()).putInt(one.first());
        }
      }
      out.writeBinary(bytes.array(), 0, bytes.position());
    }
  }

  /** Reads it. */
  final class Unpacker extends JsonDeserializer<List<Sighting>> {
    @Override
    public List<Sighting> deserialize(JsonParser in, DeserializationContext context)
        throws IOException {
      ByteBuffer bytes = ByteBuffer.wrap(in.getBinaryValue());
      var sightings = new ArrayList<Sighting>();
      try {
        while (bytes.hasRemaining()) {
          var label = new Label(bytes.getLong(), bytes.getLong());
          sightings.add(
              bytes.get() == 0
                  ? Sighting.of(label)
                  : new Sighting(
                      label, bytes.getLong(), bytes.getInt(), bytes.getInt(), bytes.getInt()));
        }
      } catch (BufferUnderflowException cutShort) {
        throw new IOException("the sightings are cut short", cutShort);
      }
      return sightings;
    }
  }
}
