package io.ringstream.net;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records as CBOR, for messages, log entries and small files. Components go by name and unknown
 * ones are ignored, so a newer node may add some. A member of a sealed interface carries its name.
 */
public final class Wire {
  private static final ObjectMapper MAPPER = newMapper();

  private Wire() {}

  public static byte[] encode(Object value) {
    return encode(value, MAPPER.writer());
  }

  /** Throws {@link IllegalArgumentException} if the bytes are no such record. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, type, MAPPER.readerFor(type));
  }

  static ObjectMapper newMapper() {
    return CBORMapper.builder()
        .addModule(new JavaTimeModule())
        .annotationIntrospector(new SealedTypes())
        .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .build();
  }

  static byte[] encode(Object value, ObjectWriter writer) {
    try {
      return writer.writeValueAsBytes(value);
    } catch (IOException notPlainData) {
      throw new IllegalArgumentException(notPlainData);
    }
  }

  static <T> T decode(byte[] bytes, Class<T> type, ObjectReader reader) {
    try {
      T value = reader.readValue(bytes);
      if (value == null) {
        throw new IllegalArgumentException("no " + type.getSimpleName());
      }
      return value;
    } catch (IOException malformed) {
      throw new IllegalArgumentException(malformed);
    }
  }

  private static final class SealedTypes extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated annotated) {
      return isSealed(annotated)
          ? JsonTypeInfo.Value.construct(
              JsonTypeInfo.Id.SIMPLE_NAME, JsonTypeInfo.As.WRAPPER_ARRAY, null, null, false, null)
          : null;
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
      return isSealed(annotated)
          ? Stream.of(annotated.getRawType().getPermittedSubclasses())
              .map(type -> new NamedType(type, type.getSimpleName()))
              .toList()
          : null;
    }

    private static boolean isSealed(Annotated annotated) {
      Class<?> type = annotated.getRawType();
      return type.isSealed() && type.isInterface();
    }
  }
}
