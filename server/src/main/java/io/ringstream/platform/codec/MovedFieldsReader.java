package io.ringstream.platform.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/** Puts a record's {@link MovedFields} in their present place before the record is decoded. */
final class MovedFieldsReader extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  private MovedFieldsReader(JsonDeserializer<?> record) {
    super(record);
  }

  static SimpleModule module() {
    return new SimpleModule()
        .setDeserializerModifier(
            new BeanDeserializerModifier() {
              @Override
              public JsonDeserializer<?> modifyDeserializer(
                  DeserializationConfig config, BeanDescription type, JsonDeserializer<?> record) {
                return type.getBeanClass().isAnnotationPresent(MovedFields.class)
                    ? new MovedFieldsReader(record)
                    : record;
              }
            });
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> record) {
    return new MovedFieldsReader(record);
  }

  @Override
  public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
    MovedFields moved = handledType().getAnnotation(MovedFields.class);
    ObjectNode fields = context.readValue(in, ObjectNode.class);
    for (String name : moved.names()) {
      if (fields.has(name)) {
        try {
          fields.withObject(moved.into()).set(name, fields.remove(name));
        } catch (UnsupportedOperationException _) {
          context.reportInputMismatch(this, "%s is no object", moved.into());
        }
      }
    }
    try (JsonParser rearranged = fields.traverse(in.getCodec())) {
      rearranged.nextToken();
      return super.deserialize(rearranged, context);
    }
  }
}
