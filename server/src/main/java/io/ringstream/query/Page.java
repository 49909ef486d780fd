package io.ringstream.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some rows of a listing, and where it goes on; null after the last. */
record Page<T>(List<T> rows, @Nullable PageCursor next) {}
