/**
 * Shares memory and processing fairly among tokens, and then among their clients. No class here is
 * thread-safe.
 */
package io.ringstream.platform.fair;
