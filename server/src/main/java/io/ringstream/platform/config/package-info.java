/** A node's settings, and the memory budget that follows from them. All is immutable. */
package io.ringstream.platform.config;
