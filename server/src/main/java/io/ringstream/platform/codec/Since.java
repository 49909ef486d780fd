package io.ringstream.platform.codec;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/**
 * Marks a field that a feature level has added to a message or a stored record. The codec leaves
 * the field out while it is 0, false, null or empty, so that older releases can read the record.
 * Give it another value only when the metadata's feature level is at least this one.
 */
@Retention(RetentionPolicy.RUNTIME)
@JacksonAnnotationsInside
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public @interface Since {
  int value();
}
