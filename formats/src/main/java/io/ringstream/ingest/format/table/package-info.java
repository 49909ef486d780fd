/**
 * Works out which column of a table holds which field of a link, from its header or from what its
 * sender states. Nodes and senders share this code, so that a file is read alike wherever it is
 * split into batches. Nothing here does I/O, and each object belongs to one thread at a time.
 */
package io.ringstream.ingest.format.table;
