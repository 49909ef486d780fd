package io.ringstream.export;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * One row group of three required columns, whose pages have plain values under zstd. Apache's
 * library writes the headers and the footer. Its writer of values needs Hadoop.
 *
 * <pre>
 * "PAR1" | each column's pages | footer | the footer's length (i32, little-endian) | "PAR1"
 * </pre>
 */
final class ParquetPart implements PartFile {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
  private static final int PAGE_BYTES = 256 << 10;
  private static final int ZSTD_LEVEL = 1;

  private final Column entities = new Column(ENTITY, Type.BYTE_ARRAY);
  private final Column groups = new Column(GROUP, Type.BYTE_ARRAY);
  private final Column sizes = new Column(SIZE, Type.INT64);
  private long rows;

  @Override
  public void add(String entity, String group, long size) {
    entities.add(entity.getBytes(UTF_8));
    groups.add(group.getBytes(UTF_8));
    sizes.add(Longs.toByteArray(Long.reverseBytes(size)));
    rows++;
  }

  @Override
  public String extension() {
    return ".parquet";
  }

  @Override
  public byte[] finish() {
    List<Column> columns = List.of(entities, groups, sizes);
    var file = new ByteArrayOutputStream();
    file.writeBytes(MAGIC);
    var schema = new ArrayList<SchemaElement>();
    schema.add(new SchemaElement("entities").setNum_children(columns.size()));
    var chunks = new ArrayList<ColumnChunk>();
    for (Column column : columns) {
      schema.add(column.field());
      chunks.add(column.appendTo(file, rows));
    }
    long plainBytes = columns.stream().mapToLong(column -> column.plainBytes).sum();
    var footer = new FileMetaData(1, schema, rows, List.of(new RowGroup(chunks, plainBytes, rows)));
    int footerOffset = file.size();
    try {
      Util.writeFileMetaData(footer, file);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    file.writeBytes(littleEndian(file.size() - footerOffset));
    file.writeBytes(MAGIC);
    return file.toByteArray();
  }

  private static byte[] littleEndian(int value) {
    return Ints.toByteArray(Integer.reverseBytes(value));
  }

  private static final class Column {
    private final String name;
    private final Type type;
    private final ByteArrayOutputStream pages = new ByteArrayOutputStream();
    private final ByteArrayOutputStream page = new ByteArrayOutputStream();
    private int values;
    private long plainBytes;

    Column(String name, Type type) {
      this.name = name;
      this.type = type;
    }

    void add(byte[] value) {
      if (page.size() >= PAGE_BYTES) {
        endPage();
      }
      if (type == Type.BYTE_ARRAY) {
        page.writeBytes(littleEndian(value.length));
      }
      page.writeBytes(value);
      values++;
    }

    SchemaElement field() {
      SchemaElement field =
          new SchemaElement(name).setType(type).setRepetition_type(FieldRepetitionType.REQUIRED);
      return type == Type.BYTE_ARRAY
          ? field
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()))
          : field;
    }

    ColumnChunk appendTo(ByteArrayOutputStream file, long rows) {
      endPage();
      var chunk =
          new ColumnMetaData(
              type,
              List.of(Encoding.PLAIN),
              List.of(name),
              CompressionCodec.ZSTD,
              rows,
              plainBytes,
              pages.size(),
              file.size());
      file.writeBytes(pages.toByteArray());
      return new ColumnChunk(0).setMeta_data(chunk);
    }

    private void endPage() {
      byte[] packed = Zstd.compress(page.toByteArray(), ZSTD_LEVEL);
      var contents = new DataPageHeader(values, Encoding.PLAIN, Encoding.RLE, Encoding.RLE);
      var header = new PageHeader(PageType.DATA_PAGE, page.size(), packed.length);
      int headerOffset = pages.size();
      try {
        Util.writePageHeader(header.setData_page_header(contents), pages);
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      }
      plainBytes += pages.size() - headerOffset + page.size();
      pages.writeBytes(packed);
      page.reset();
      values = 0;
    }
  }
}
