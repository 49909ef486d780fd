/** Shares room and turns among tokens, and then among their clients. Nothing here locks. */
package io.ringstream.platform.fair;
