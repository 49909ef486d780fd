package io.ringstream.platform.disk;

import java.io.IOException;
import java.io.OutputStream;

/** Bytes that are made as they are written. */
public interface FileContent {
  /** It leaves the stream open. */
  void writeTo(OutputStream out) throws IOException;
}
