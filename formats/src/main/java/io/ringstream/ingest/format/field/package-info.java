/** Parses and normalizes the fields of a link, in the same way for every format. */
package io.ringstream.ingest.format.field;
