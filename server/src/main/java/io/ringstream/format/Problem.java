package io.ringstream.format;

/** Why the record that begins on a line, counted from 1, could not be read. */
public record Problem(int line, String detail) {}
