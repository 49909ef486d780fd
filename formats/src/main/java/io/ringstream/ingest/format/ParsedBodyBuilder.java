package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.field.TimestampParser.FIRST_LIKELY_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Receipt.Problem;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import io.ringstream.ingest.format.field.Assets;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.field.LinkFieldBuffer;
import io.ringstream.ingest.format.field.SkipReason;
import io.ringstream.ingest.format.field.TimestampParser;
import io.ringstream.ingest.format.table.NameKind;
import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Collects the results of parsing one body: labelled links, skipped records and errors. */
final class ParsedBodyBuilder implements RecordFaults {
  static final int PROBLEMS_SHOWN = 5;
  static final int NO_SENSOR = -1;

  /** A broken record costs far more time than a good one, and a body has room for millions. */
  static final int MAX_UNREADABLE = 50_000;

  /**
   * Of links, and of rows: as many as fit in a body that is not compressed. Four times as many take
   * a node longer than it has to reply, so their sender would get 503 and try again for ever.
   */
  static final int MAX_COUNT = 4 << 20;

  static final String EARLY_DATE_WARNING =
      "Some dates lie before 1974, as those of an unset clock do. Their links were saved with those dates, so a cut by age will drop them.";

  /** As seconds, these are the years 1973 to 2286. As milliseconds they all lie early in 1970. */
  private static final long MIN_LIKELY_SECONDS = 100_000_000L;

  private static final long MAX_LIKELY_SECONDS = 10_000_000_000L;
  private static final String FUTURE_WARNING =
      "Some times lie over two days in the future. Their links were saved with those times, so views of recent links have them until then. Check the sensor's clock.";

  private static final String SECONDS_WARNING =
      "Some times look like seconds, but time is in milliseconds: those links were saved with dates in 1970, so a cut by age will drop them.";

  static final String SITE_WARNING =
      "A site applies only to logs, and to columns with titles such as src_ip, so these names were saved as they are. Write it into them, as in host:oslo/10.0.0.5.";

  private static final byte[] NO_KIND = {};

  private final ChunkBuilder builder;
  private final ParseOptions reading;
  private final LongConsumer onPacked;
  private final byte[] requestSensor;
  private final byte[] sender;
  private final List<PackedChunk> chunks = new ArrayList<>();
  private final Map<SkipReason, Long> skipped = new EnumMap<>(SkipReason.class);
  private final List<Problem> problems = new ArrayList<>();
  private final Set<String> warnings = new LinkedHashSet<>();
  private final RealmNames realms;
  private final String site;
  private final LogLinks ofLogs;

  private boolean renamesAtEnd;
  private int links;
  private int event;
  private long eventMillis;
  private @Nullable RecordFaults itemizedFaults;
  private @Nullable Trial trial;

  ParsedBodyBuilder(ChunkBuilder builder, ParseOptions reading, LongConsumer onPacked) {
    this.builder = builder;
    this.reading = reading;
    this.onPacked = onPacked;
    this.sender = reading.sender().getBytes(UTF_8);
    this.requestSensor =
        Objects.requireNonNullElse(reading.sensor(), reading.defaultSensor()).getBytes(UTF_8);
    this.realms = new RealmNames(reading.naming().realms(), Set.of());
    this.site = reading.naming().siteFor(reading.declared());

    this.ofLogs = new LogLinks(Suppliers.memoize(reading.naming().assets()::get));
    if (reading.declared().get(Declarations.SITE).isPresent()
        && reading.format() == BodyFormat.LINKS) {
      warnings.add(SITE_WARNING);
    }
  }

  /** The sender will hear of each bad record, so a body of nothing else need not be refused. */
  void itemizeFaults(RecordFaults faults) {
    itemizedFaults = faults;
  }

  /** Faults from now on are reported with the number of an agent's event, in place of a line. */
  void beginEvent(int number, String time) {
    event = number;
    try {
      eventMillis = time.isEmpty() ? 0 : TimestampParser.ofLog(time);
    } catch (BadRecordException _) {
      eventMillis = 0; // The envelope's fault must not cost the record.
    }
  }

  /** Whether an agent sent the current record. It drops what is called unreadable. */
  boolean isInEvent() {
    return event > 0;
  }

  boolean hasEventTime() {
    return eventMillis >= FIRST_LIKELY_MILLIS;
  }

  /** The time of a link that has none: that of the agent's event, or else of its arrival. */
  long defaultTimeMillis() {
    return hasEventTime() ? eventMillis : reading.nowMillis();
  }

  RealmNames realms() {
    return realms;
  }

  Assets assets() {
    return ofLogs.assets();
  }

  /** Some name depends on the realms that later records may bring. */
  void renameAtEnd() {
    renamesAtEnd = true;
  }

  /** The last {@code count} links were those of one record of a log. */
  void endLogRecord(int count, boolean keepsSelfLinks) {
    ofLogs.addRecord(links - count, links, keepsSelfLinks);
  }

  /** A name got its prefix from a column's title. */
  void noteTitle(NameKind title) {
    ofLogs.addTitle(title);
  }

  boolean awaitsSite() {
    return site.isEmpty() && reading.naming().awaitsSite();
  }

  void requireSiteOf(String entity) {
    if (awaitsSite() && EntityNameNormalizer.isPrivateHost(entity)) {
      throw missing(SenderFact.SITE);
    }
  }

  Refusal missing(SenderFact fact) {
    return fact.missing(reading.sender());
  }

  int links() {
    return links;
  }

  /** The site of the body's private addresses, or the empty string. */
  String site() {
    return site;
  }

  void link(
      LinkFieldBuffer src,
      LinkFieldBuffer dst,
      long timeMillis,
      @Nullable LinkFieldBuffer sensor,
      List<String> ownTags,
      @Nullable LinkFieldBuffer kind)
      throws BadRecordException {
    List<String> tags = ownTags.isEmpty() ? reading.tags() : withRequestTags(ownTags);
    add(
        builder.name(src.bytes(), 0, src.length()),
        builder.name(dst.bytes(), 0, dst.length()),
        timeMillis,
        sensor == null || reading.sensor() != null
            ? requestSensor()
            : builder.sensor(sensor.bytes(), 0, sensor.length()),
        tags,
        kind == null ? builder.kind(NO_KIND, 0, 0) : builder.kind(kind.bytes(), 0, kind.length()));
  }

  /** Adds a link from fields that lie in one array as valid UTF-8. */
  void link(
      byte[] bytes,
      int src,
      int srcEnd,
      int dst,
      int dstEnd,
      long timeMillis,
      int sensor,
      int sensorEnd,
      List<String> ownTags,
      int kind,
      int kindEnd)
      throws BadRecordException {
    List<String> tags = ownTags.isEmpty() ? reading.tags() : withRequestTags(ownTags);
    add(
        builder.name(bytes, src, srcEnd - src),
        builder.name(bytes, dst, dstEnd - dst),
        timeMillis,
        sensor == NO_SENSOR || reading.sensor() != null
            ? requestSensor()
            : builder.sensor(bytes, sensor, sensorEnd - sensor),
        tags,
        builder.kind(bytes, kind, kindEnd - kind));
  }

  /** Whether the last link's chunk has room for another. */
  boolean hasOpenChunk() {
    return builder.size() > 0;
  }

  /** Adds a link that differs from the last only in its names and its time, to an open chunk. */
  void linkLikeLast(byte[] bytes, int src, int srcEnd, int dst, int dstEnd, long timeMillis) {
    builder.addLikeLast(
        builder.name(bytes, src, srcEnd - src), builder.name(bytes, dst, dstEnd - dst), timeMillis);
    added(timeMillis);
  }

  /** Tells the sender of what looks like a mistake in links that are saved. */
  void warn(String sentence) {
    warnings.add(sentence);
  }

  void skip(SkipReason reason) {
    if (trial != null) {
      trial.skips.add(reason);
    } else {
      skipped.merge(reason, 1L, Long::sum);
    }
  }

  /** Reads the current event, and holds back what is skipped or unreadable. */
  Trial tryOut(FormatReader reader, RecordBuffer records) throws IOException {
    var outcome = new Trial();
    int linksBefore = links;
    trial = outcome;
    try {
      reader.readAll(records);
    } finally {
      trial = null;
    }
    outcome.gaveLinks = links > linksBefore;
    return outcome;
  }

  void accept(Trial outcome) {
    outcome.skips.forEach(this::skip);
    outcome.faults.forEach(fault -> unreadable(fault.line(), fault.detail()));
  }

  /** Counts a bad record, or refuses the whole body for it. */
  @Override
  public void unreadable(int ownLine, String detail) {
    int line = isInEvent() ? event : ownLine;
    if (trial != null && trial.faults.size() < MAX_UNREADABLE) {
      trial.faults.add(new Problem(line, detail));
      return;
    }
    if (itemizedFaults != null) {
      itemizedFaults.unreadable(line, detail);
    }
    var problem = new Problem(line, detail);
    if (reading.format() == BodyFormat.LINKS && !reading.skipErrors()) {
      throw refusal("", problem);
    }
    if (problems.size() < PROBLEMS_SHOWN) {
      problems.add(problem);
    }
    if (skipped.merge(SkipReason.UNREADABLE, 1L, Long::sum) > MAX_UNREADABLE) {
      throw refusal("Over " + MAX_UNREADABLE + " records are unreadable. ", problems.getFirst());
    }
  }

  ParsedBody finish(long hash) {
    if (links == 0 && skipped.size() == 1 && !problems.isEmpty() && itemizedFaults == null) {
      throw refusal("No record is readable. ", problems.getFirst());
    }
    if (builder.size() > 0) {
      pack();
    }
    var counts = new LinkedHashMap<String, Long>();
    skipped.forEach((reason, count) -> counts.put(keyOf(reason), count));
    warnings.addAll(realms.warnings());
    var body =
        new ParsedBody(
            List.copyOf(chunks),
            links,
            hash,
            Collections.unmodifiableMap(counts),
            List.copyOf(problems),
            List.copyOf(warnings),
            realms.newRealms(),
            ofLogs);
    return renamesAtEnd && body.newRealms().isEmpty()
        ? RealmNames.rename(body, reading.naming().realms(), onPacked)
        : body;
  }

  /** Reserves heap for something else that is kept of the body, or throws the refusal. */
  void reserve(long bytes) {
    onPacked.accept(bytes);
  }

  static String keyOf(SkipReason reason) {
    return reason.name().toLowerCase(Locale.ROOT);
  }

  static void requireFewEnough(int count, String ofWhat) {
    if (count > MAX_COUNT) {
      throw new Refusal(
          Code.TOO_LARGE,
          "A body may have " + MAX_COUNT + " " + ofWhat + ". Send smaller batches.");
    }
  }

  /**
   * Taggings can give a stored link more tags than a sender may, and its export must load again. A
   * sensor cannot load one, because a link that has no room for another tag makes taggings fail.
   */
  void requireFewTags(List<String> ownTags, boolean isExported) throws BadRecordException {
    boolean mayHaveMore = isExported && reading.isFromAdmin();
    if (ownTags.size() > (mayHaveMore ? Link.MAX_TAGS_AFTER_TAGGINGS : Link.MAX_TAGS)) {
      throw tooManyTags();
    }
  }

  static BadRecordException tooManyTags() {
    return new BadRecordException(
        "a link may have %d tags, or %d in an export that an admin loads"
            .formatted(Link.MAX_TAGS, Link.MAX_TAGS_AFTER_TAGGINGS));
  }

  static Refusal refusal(String preface, Problem problem) {
    return new Refusal(
        Code.INVALID_LINK,
        preface + "Line " + problem.line() + ": " + problem.detail() + ".",
        Map.of("line", problem.line()));
  }

  private void add(int src, int dst, long timeMillis, int sensor, List<String> tags, int kind) {
    builder.add(
        src,
        dst,
        timeMillis,
        sensor,
        builder.tagSet(tags),
        kind,
        builder.sender(sender, 0, sender.length),
        reading.nowMillis());
    added(timeMillis);
  }

  private void added(long timeMillis) {
    links++;
    if (timeMillis < FIRST_LIKELY_MILLIS && reading.format() == BodyFormat.LINKS) {
      boolean isLikelySeconds = timeMillis >= MIN_LIKELY_SECONDS && timeMillis < MAX_LIKELY_SECONDS;
      warn(isLikelySeconds ? SECONDS_WARNING : EARLY_DATE_WARNING);
    } else if (timeMillis > reading.nowMillis() + TimestampParser.MAX_AHEAD_MILLIS) {
      warn(FUTURE_WARNING);
    }
    if (builder.isFull()) {
      pack();
    }
  }

  private int requestSensor() {
    return builder.sensor(requestSensor, 0, requestSensor.length);
  }

  List<String> withRequestTags(List<String> ownTags) throws BadRecordException {
    var tags = new ArrayList<String>();
    for (List<String> some : List.of(ownTags, reading.tags())) {
      for (String tag : some) {
        if (!tags.contains(tag)) {
          tags.add(tag);
        }
      }
    }
    // Only an exported link comes this far with more tags of its own than a sender may give.
    requireFewTags(tags, ownTags.size() > Link.MAX_TAGS);
    return List.copyOf(tags);
  }

  private void pack() {
    requireFewEnough(links, "links");
    Chunk chunk = builder.take();
    AccessTokenLimitCheck.require(reading, chunk, links);
    PackedChunk packed = PackedChunk.of(chunk);
    onPacked.accept(packed.bytes().length);
    chunks.add(packed);
  }
}
