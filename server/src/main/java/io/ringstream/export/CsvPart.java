package io.ringstream.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.GZIPOutputStream;

/** RFC 4180 with a header, gzipped. It is for programs, so no name is changed for spreadsheets. */
final class CsvPart implements PartFile {
  /** Readers guess from the first rows whether a file has quotes at all. */
  private static final QuoteStrategy NAMES_IN_QUOTES =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int field, String value) {
          return line > 1 && field == 0;
        }
      };

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CsvWriter rows;

  CsvPart() {
    try {
      rows = CsvWriter.builder().quoteStrategy(NAMES_IN_QUOTES).build(new GZIPOutputStream(bytes));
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
