/**
 * All that a command shows or asks, and how it ends. Names come from attackers, so everything is
 * printed through {@link io.ringstream.cli.terminal.Terminal}, which disarms it.
 */
package io.ringstream.cli.terminal;
