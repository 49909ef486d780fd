/** The {@code ringstream} command: its entry point, which names the commands and exit codes. */
package io.ringstream.cli;
