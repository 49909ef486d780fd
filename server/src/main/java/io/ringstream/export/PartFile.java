package io.ringstream.export;

import io.ringstream.api.GraphExport;

/** One file of an export, which is made in memory. */
interface PartFile {
  String ENTITY = "entity";
  String GROUP = "group";
  String SIZE = "size";

  static PartFile of(GraphExport.Format format) {
    return switch (format) {
      case PARQUET -> new ParquetPart();
      case CSV -> new CsvPart();
    };
  }

  void add(String entity, String group, long size);

  /** The end of its name. */
  String extension();

  byte[] finish();
}
