/**
 * Answers questions about groups. It sees a forest only through {@link
 * io.ringstream.query.groups.ForestReader}, and runs on the main loop of the node that was asked.
 */
package io.ringstream.query.groups;
