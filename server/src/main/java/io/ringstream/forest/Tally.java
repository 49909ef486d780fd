package io.ringstream.forest;

/** What a stage holds, and what it adds to the totals of the graph. */
public record Tally(
    Extent extent, long blocks, long capacity, long entities, long joins, long largest) {}
