package io.ringstream.ingest.format;

import io.ringstream.ingest.format.logs.EcsFormat;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogFormat;
import io.ringstream.ingest.format.logs.OcsfFormat;
import io.ringstream.ingest.format.logs.SuricataFormat;
import io.ringstream.ingest.format.logs.ZeekFormat;
import java.io.IOException;
import java.util.Map;

/**
 * Reads the records of one stream in one format. The stream may come in pieces, such as an agent's
 * events. Only a header passes from one piece to the next.
 */
interface FormatReader {
  Map<BodyFormat, LogFormat> JSON_LOGS =
      Map.of(
          BodyFormat.ZEEK,
          new ZeekFormat(),
          BodyFormat.SURICATA,
          new SuricataFormat(),
          BodyFormat.OCSF,
          new OcsfFormat(),
          BodyFormat.ECS,
          new EcsFormat(line -> FormatDetector.ofEvent(line).isPresent()));

  void readAll(RecordBuffer piece) throws IOException;

  static FormatReader of(
      BodyFormat format, ParseOptions reading, ParsedBodyBuilder packer, JsonObjectParser objects) {
    if (format == BodyFormat.LINKS) {
      var links =
          new JsonLinksFormat(packer, reading.times(), reading.skipErrors() || packer.isInEvent());
      var usual = new FastLinkParser(packer, reading.nowMillis());
      return piece ->
          new JsonRecordSplitter(piece, packer, objects)
              .readAll(links, packer.hasEventTime() ? null : usual);
    } else if (format == BodyFormat.CSV) {
      return piece -> new CsvFormat(packer, reading).readAll(new LineSplitter(piece, packer));
    } else if (format == BodyFormat.EDGES) {
      return piece ->
          new EdgeListFormat(packer, reading, piece::line).readAll(new LineSplitter(piece, packer));
    }
    LogFormat log = JSON_LOGS.get(format);
    if (log == null) {
      return new MappedFormat(format, packer, reading).reader(objects);
    }
    var rules = new EventToLinks(packer, reading);
    LogFieldValues values = log.schema().newValues();
    var records = new SchemaReader(log.schema(), values, () -> rules.apply(log, values.whole()));
    if (format == BodyFormat.ZEEK) {
      return ofLinesAndObjects(
          new ZeekTsvParser(rules, reading, packer.isInEvent()), records, packer, objects);
    }
    return piece -> new JsonRecordSplitter(piece, packer, objects).readAll(records);
  }

  /** Each line shows by itself whether it is text or JSON, so a stray one costs no other. */
  static FormatReader ofLinesAndObjects(
      LineSplitter.Reader rows,
      JsonObjectParser.Reader records,
      ParsedBodyBuilder packer,
      JsonObjectParser objects) {
    return piece -> {
      var lines = new LineSplitter(piece, packer);
      var json = new JsonRecordSplitter(piece, packer, objects);
      while (lines.hasNext()) {
        lines.readUntil(json::beginsHere, rows);
        json.readUntilText(records);
      }
    };
  }
}
