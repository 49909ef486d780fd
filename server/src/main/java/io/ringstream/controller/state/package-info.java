/**
 * The controller's replicated state, the pending changes to it, and what the active controller has
 * heard from the nodes.
 */
package io.ringstream.controller.state;
