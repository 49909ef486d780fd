/** Keeps the patterns of predicates and mappings clear of RE2/J's bugs. Any thread may call. */
package io.ringstream.regex;
