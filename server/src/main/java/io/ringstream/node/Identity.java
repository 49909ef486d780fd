package io.ringstream.node;

import io.ringstream.disk.CheckedFile;
import io.ringstream.disk.DamagedFile;
import io.ringstream.net.Stored;
import io.ringstream.net.Wire;
import java.nio.file.Path;

/** Whose a data folder is. Read before all else, its version also stands for the folder's. */
@Stored
public record Identity(String cluster, int node) {
  private static final int MAGIC = 0x52534944; // RSID

  public static Identity read(Path file) throws DamagedFile {
    return Wire.decodeStored(CheckedFile.read(file, MAGIC), Identity.class);
  }

  void write(Path file) {
    CheckedFile.write(file, MAGIC, Wire.encode(this));
  }
}
