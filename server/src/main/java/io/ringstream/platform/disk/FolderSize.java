package io.ringstream.platform.disk;

import java.io.File;

/** Adds up the sizes of files. They come and go meanwhile, which {@link File} tolerates. */
public final class FolderSize {
  private FolderSize() {}

  /** The bytes in and below that folder. The count stops once it has reached {@code enough}. */
  public static long upTo(File folder, long enough) {
    File[] children = folder.listFiles();
    if (children == null) {
      return folder.length();
    }
    long bytes = 0;
    for (int i = 0; i < children.length && bytes < enough; i++) {
      bytes += upTo(children[i], enough - bytes);
    }
    return bytes;
  }
}
