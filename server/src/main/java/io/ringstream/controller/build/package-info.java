/**
 * The controller's side of a bulk build: which step runs, on which nodes, and which attempts count.
 * All of it runs on the main loop.
 */
package io.ringstream.controller.build;
