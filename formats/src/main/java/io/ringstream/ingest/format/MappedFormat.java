package io.ringstream.ingest.format;

import com.google.common.base.Splitter;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.DeviceTimeParser;
import io.ringstream.ingest.format.field.OptionalLinkKind;
import io.ringstream.ingest.format.field.SkipReason;
import io.ringstream.ingest.format.logs.Outcome;
import io.ringstream.ingest.format.mapping.CefLines;
import io.ringstream.ingest.format.mapping.Expression;
import io.ringstream.ingest.format.mapping.Mapping;
import io.ringstream.ingest.format.mapping.Scope;
import io.ringstream.ingest.format.mapping.WordRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads a body by a mapping. The first rule whose condition holds gives a record's links. */
final class MappedFormat {
  private static final String BAD_ADDRESS_WARNING =
      "Some records have an address that is neither IPv4 nor IPv6. Only their other links were saved.";
  private static final Splitter LINES = Splitter.on('\n').trimResults().omitEmptyStrings();

  private final Mapping mapping;
  private final ParsedBodyBuilder packer;
  private final RecordLinks links;
  private final Scope scope;
  private final DeviceTimeParser times;
  private final String notOfFormat;
  private final Supplier<WordRows> newRows;

  MappedFormat(BodyFormat format, ParsedBodyBuilder packer, ParseOptions reading) {
    this.mapping = format.mappingFor(reading.naming());
    this.packer = packer;
    this.links = new RecordLinks(packer, reading, false);
    this.scope = mapping.newScope(reading.naming().hasFourthRules());
    this.times = reading.times();
    this.notOfFormat = "the record lacks what the mapping " + format + " requires";
    this.newRows =
        () ->
            new WordRows(
                mapping,
                format == BodyFormat.VPCFLOW,
                reading.logColumns(),
                reading.sender(),
                packer.isInEvent());
  }

  FormatReader reader(JsonObjectParser objects) {
    return switch (mapping.input()) {
      case JSON -> {
        var records = new SchemaReader(mapping.schema(), scope.record(), this::applyRules);
        yield piece -> new JsonRecordSplitter(piece, packer, objects).readAll(records);
      }
      case WORDS -> {
        var rows = newRows.get();
        yield ofText(
            objects,
            line -> {
              if (rows.read(line, scope.record())) {
                applyRules();
              }
            });
      }
      case CEF -> {
        var cef = new CefLines(mapping.schema());
        yield ofText(
            objects,
            line -> {
              cef.read(line, scope.record());
              applyRules();
            });
      }
    };
  }

  private FormatReader ofText(JsonObjectParser objects, LineSplitter.Reader rows) {
    return piece ->
        FormatReader.ofLinesAndObjects(
                rows,
                json -> readWrapped(ShipperWrapper.lineIn(json), piece.line(), rows),
                packer,
                objects)
            .readAll(piece);
  }

  private void readWrapped(String lines, int number, LineSplitter.Reader rows) {
    for (String line : LINES.split(lines)) {
      try {
        rows.read(line);
      } catch (BadRecordException bad) {
        packer.unreadable(number, bad.detail());
      }
    }
  }

  private void applyRules() throws BadRecordException {
    scope.record().whole();
    scope.reset();
    if (!mapping.require().in(scope) || isForeign()) {
      throw new BadRecordException(notOfFormat);
    }
    for (Mapping.Rule rule : mapping.rules()) {
      if (rule.when().in(scope)) {
        apply(rule);
        return;
      }
    }
    packer.skip(SkipReason.OTHER_KIND);
  }

  /** A record without any field that the mapping reads is of another log. */
  private boolean isForeign() {
    return mapping.input() == Mapping.Input.JSON && scope.record().fieldCount() == 0;
  }

  private void apply(Mapping.Rule rule) throws BadRecordException {
    if (!links.begin(outcomeOf(rule))) {
      return;
    }
    boolean lostAnEnd = false;
    for (Mapping.LinkRule link : rule.links()) {
      OptionalLinkKind extra = link.extra();
      if ((extra == null || links.wants(extra)) && link.when().in(scope)) {
        scope.setBadAddress(false);
        List<String> sources = link.src().in(scope);
        List<String> destinations = link.dst().in(scope);
        // The answers to a DNS question, which are extras, are often names.
        lostAnEnd |= scope.hasBadAddress() && extra != OptionalLinkKind.NAME_TO_ADDRESS;
        if (scope.hasLoopback() && sources.stream().allMatch(String::isEmpty)) {
          links.joinDomainsToThemselves(destinations, link.kind().in(scope), present(link.tags()));
        } else {
          links.join(sources, destinations, link.kind().in(scope), present(link.tags()));
        }
      }
    }
    if (links.isEmpty() && lostAnEnd) {
      throw new BadRecordException(EventToLinks.BAD_ADDRESS);
    } else if (links.isEmpty()) {
      packer.skip(rule.skip());
    } else {
      if (lostAnEnd) {
        packer.warn(BAD_ADDRESS_WARNING);
      }
      if (links.wantsComputer()) {
        links.setComputer(mapping.computer().in(scope));
      }
      if (links.wantsSid()) {
        links.setSid(mapping.sid().in(scope));
      }
      links.finish(timeMillis(), mapping.sensor().in(scope));
    }
  }

  private long timeMillis() throws BadRecordException {
    var stated = mapping.times();
    if (stated == null) {
      return packer.defaultTimeMillis();
    }
    List<String> own = present(stated);
    return own.isEmpty() && packer.hasEventTime() ? packer.defaultTimeMillis() : times.firstOf(own);
  }

  private Outcome outcomeOf(Mapping.Rule rule) throws BadRecordException {
    if (rule.blocked().in(scope)) {
      return Outcome.BLOCKED;
    }
    return rule.failed().in(scope) ? Outcome.FAILED_LOGON : Outcome.SUCCEEDED;
  }

  private List<String> present(Expression<List<String>> list) throws BadRecordException {
    List<String> values = list.in(scope);
    if (!values.contains("")) {
      return values;
    }
    var present = new ArrayList<>(values);
    present.removeIf(String::isEmpty);
    return present;
  }
}
