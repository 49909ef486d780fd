/**
 * How names are searched for: the sort keys of a name, and the key ranges of a search. The index
 * and the query coordinator share them. This package uses no sockets, threads or clocks.
 */
@NullMarked
package io.ringstream.model.search;

import org.jspecify.annotations.NullMarked;
