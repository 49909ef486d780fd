/**
 * {@code ringstream send}. An input is split between records into pieces, which nodes parse; a
 * tally keeps what they reply. The command's thread reads, a ticker sends what a slow input has
 * left waiting, and the producer's threads report.
 */
package io.ringstream.cli.send;
