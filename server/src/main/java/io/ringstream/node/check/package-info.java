/**
 * Verifies the folder of a stopped node, and changes nothing in it. Each package checks its own
 * files; this one knows where they lie, and what an operator should do about each kind of damage.
 */
package io.ringstream.node.check;
