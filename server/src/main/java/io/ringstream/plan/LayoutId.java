package io.ringstream.plan;

/** One arrangement of one generation's ring. Whatever names an older one is refused. */
public record LayoutId(long generation, long layout) {}
