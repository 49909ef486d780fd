/**
 * Answers questions on the node that was asked: {@code groups} from the forest, and {@code links}
 * from the stored links.
 */
package io.ringstream.query;
