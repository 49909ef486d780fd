/** The commands that ask about the graph or the cluster, and change nothing. */
package io.ringstream.cli.query;
