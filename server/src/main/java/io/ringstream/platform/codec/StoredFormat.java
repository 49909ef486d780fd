package io.ringstream.platform.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record that is written to a log, a snapshot, a file or a backup. Its names, and those of
 * every type inside it, are a storage format: {@code PinnedNamesTest} holds them to a list. {@link
 * CborCodec} explains how to add, rename and retire a field.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface StoredFormat {}
