/** The immutable files of the forest on disk, which are checksummed page by page. */
package io.ringstream.forest.file;
