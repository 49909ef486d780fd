package io.ringstream.platform.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Says that some fields, which older data has at a record's top, now stand deeper inside it. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface MovedFields {
  String[] names();

  /** The JSON Pointer of the object that now has them. */
  String into();
}
