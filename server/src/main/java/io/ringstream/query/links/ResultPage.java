package io.ringstream.query.links;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some rows of a listing, and where it goes on; null after the last. */
record ResultPage<T>(List<T> rows, @Nullable LinkPageCursor next) {}
