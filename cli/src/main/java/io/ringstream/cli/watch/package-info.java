/** The commands that set watches and read their alerts. */
package io.ringstream.cli.watch;
