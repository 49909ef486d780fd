/** The append-only journal from which a stage can be rebuilt. */
package io.ringstream.forest.journal;
