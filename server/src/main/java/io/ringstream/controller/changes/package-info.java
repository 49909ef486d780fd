/**
 * The active controller's part in the feed of changes: it fetches steps from the stages, writes the
 * gaps, and serves both. The main loop calls it.
 */
package io.ringstream.controller.changes;
