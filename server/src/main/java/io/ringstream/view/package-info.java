/**
 * Views on the node that was asked: it compiles their predicates, and directs their questions. The
 * package {@code controller.view} decides when they are built.
 */
package io.ringstream.view;
