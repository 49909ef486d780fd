package io.ringstream.node;

import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import java.nio.file.Path;

/**
 * Identifies the owner of a data folder. It is read first, and its format version also stands for
 * that of the folder.
 */
@StoredFormat
public record DataFolderIdentity(String cluster, int node) {
  private static final int MAGIC = 0x52534944; // RSID

  public static DataFolderIdentity read(Path file) throws CorruptFileException {
    return CborCodec.decodeStored(ChecksummedFile.read(file, MAGIC), DataFolderIdentity.class);
  }

  public void write(Path file) {
    ChecksummedFile.write(file, MAGIC, CborCodec.encode(this));
  }
}
