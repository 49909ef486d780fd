/**
 * Turns admitted bodies into saved batches. The event loop submits them, and the parsers' threads
 * do the rest.
 */
package io.ringstream.gateway.pipeline;
