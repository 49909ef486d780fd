/**
 * How names are searched for: the sort keys of a name, and the key ranges of a search. The index
 * and the query coordinator share them. No socket, thread or clock.
 */
@NullMarked
package io.ringstream.model.search;

import org.jspecify.annotations.NullMarked;
