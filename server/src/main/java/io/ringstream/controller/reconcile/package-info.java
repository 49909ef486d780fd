/**
 * Each class here compares one part of the metadata with what the nodes report, and proposes the
 * next change. They run on the active controller.
 */
package io.ringstream.controller.reconcile;
