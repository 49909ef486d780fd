/** The stages that a node hosts or follows: running, replicating, recovering and exporting them. */
package io.ringstream.ring.stage;
