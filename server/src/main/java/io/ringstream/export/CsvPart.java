package io.ringstream.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.GZIPOutputStream;

/** RFC 4180 with a header, gzipped. It is for programs, so no name is changed for spreadsheets. */
final class CsvPart implements PartFile {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CsvWriter rows;

  CsvPart() {
    try {
      rows = CsvWriter.builder().build(new GZIPOutputStream(bytes));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    rows.writeRecord(ENTITY, GROUP, SIZE);
  }

  @Override
  public void add(String entity, String group, long size) {
    rows.writeRecord(entity, group, Long.toString(size));
  }

  @Override
  public String extension() {
    return ".csv.gz";
  }

  @Override
  public byte[] finish() {
    try {
      rows.close();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteArray();
  }
}
