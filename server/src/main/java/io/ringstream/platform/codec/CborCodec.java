package io.ringstream.platform.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.google.common.base.Throwables;
import com.google.common.io.ByteSource;
import io.ringstream.platform.disk.NewerFormatException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records as CBOR, for messages, log entries and small files. Fields go by name, and a member of a
 * sealed interface carries its name too. A name that this release does not know is refused, because
 * ignoring it could lose data without an error. To change a {@link StoredFormat} record:
 *
 * <ul>
 *   <li><b>Add a field.</b> Older data lacks it, and reads as 0, false, null if it is {@code
 *       Nullable}, or an empty string, list, set or map. Any other default belongs in the record's
 *       compact constructor. If a release with feature levels has the record, mark the field {@link
 *       Since}.
 *   <li><b>Move fields into a nested record.</b> Name them in {@link MovedFields}.
 *   <li><b>Retire a field.</b> Name it in {@code @JsonIgnoreProperties} on the record. It is then
 *       skipped in older data, and its name can never be used again.
 *   <li><b>Rename in Java.</b> Keep the stored name with {@code @JsonProperty} on the field, or
 *       with {@code @JsonTypeName} on a request or a member of a sealed interface.
 * </ul>
 */
public final class CborCodec {
  private static final ObjectMapper MAPPER = newMapper();

  private CborCodec() {}

  public static byte[] encode(Object value) {
    return encode(value, MAPPER.writer());
  }

  /** Throws {@link IllegalArgumentException} if the bytes are no such record. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, type, MAPPER.readerFor(type));
  }

  /**
   * Reads bytes that have passed their checksum. If they are no such record, they are therefore not
   * damaged, and must be left for the release that wrote them.
   *
   * @throws NewerFormatException if they hold anything that this release does not understand
   */
  public static <T> T decodeStored(byte[] bytes, Class<T> type) {
    checkArgument(type.isAnnotationPresent(StoredFormat.class), "%s is not marked as stored", type);
    try {
      return decode(bytes, type);
    } catch (IllegalArgumentException notUnderstood) {
      throw newerFormat(type, notUnderstood);
    }
  }

  /** Like {@link #encode(Object)}, to a stream that stays open. */
  public static void write(Object value, OutputStream out) throws IOException {
    MAPPER.writer().without(JsonGenerator.Feature.AUTO_CLOSE_TARGET).writeValue(out, value);
  }

  /** Like {@link #decodeStored}. A read that fails is not taken for a newer format. */
  public static <T> T readStored(ByteSource bytes, Class<T> type) throws IOException {
    checkArgument(type.isAnnotationPresent(StoredFormat.class), "%s is not marked as stored", type);
    try (InputStream in = bytes.openStream()) {
      return MAPPER.readerFor(type).readValue(in);
    } catch (JacksonException notUnderstood) {
      if (Throwables.getRootCause(notUnderstood) instanceof IOException failedRead
          && !(failedRead instanceof JacksonException)) {
        throw failedRead;
      }
      throw newerFormat(type, new IllegalArgumentException(notUnderstood));
    }
  }

  private static NewerFormatException newerFormat(
      Class<?> type, IllegalArgumentException notUnderstood) {
    Throwables.getCausalChain(notUnderstood)
        .forEach(cause -> Throwables.throwIfInstanceOf(cause, NewerFormatException.class));
    return new NewerFormatException(
        type.getSimpleName(), offendingName(notUnderstood), notUnderstood);
  }

  /** The name that stands for a request, or for a member of a sealed interface. */
  public static String nameOf(Class<?> type) {
    JsonTypeName pinned = type.getAnnotation(JsonTypeName.class);
    return pinned == null ? type.getSimpleName() : pinned.value();
  }

  private static String offendingName(IllegalArgumentException failure) {
    return switch (failure.getCause()) {
      case UnrecognizedPropertyException field -> "the field " + field.getPropertyName();
      case InvalidTypeIdException type -> "the type " + type.getTypeId();
      case null, default -> "a value";
    };
  }

  public static ObjectMapper newMapper() {
    return CBORMapper.builder()
        .addModule(new JavaTimeModule())
        .addModule(MovedFieldsReader.module())
        .annotationIntrospector(new Conventions())
        .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .build();
  }

  public static byte[] encode(Object value, ObjectWriter writer) {
    try {
      return writer.writeValueAsBytes(value);
    } catch (IOException notPlainData) {
      throw new IllegalArgumentException(notPlainData);
    }
  }

  public static <T> T decode(byte[] bytes, Class<T> type, ObjectReader reader) {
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

  private static final class Conventions extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;
    private static final Set<Class<?>> EMPTY_BY_DEFAULT =
        Set.of(String.class, List.class, Set.class, Map.class);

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
              .map(type -> new NamedType(type, nameOf(type)))
              .toList()
          : null;
    }

    /** Gives a field that older data lacks its empty value. */
    @Override
    public JsonSetter.Value findSetterInfo(Annotated annotated) {
      return annotated instanceof AnnotatedParameter field
              && EMPTY_BY_DEFAULT.contains(field.getRawType())
              && field.getMember() instanceof Constructor<?> constructor
              && !constructor.getAnnotatedParameterTypes()[field.getIndex()].isAnnotationPresent(
                  Nullable.class)
          ? JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)
          : super.findSetterInfo(annotated);
    }

    private static boolean isSealed(Annotated annotated) {
      Class<?> type = annotated.getRawType();
      return type.isSealed() && type.isInterface();
    }
  }
}
