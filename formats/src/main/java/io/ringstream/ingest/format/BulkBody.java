package io.ringstream.ingest.format;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import io.ringstream.ingest.format.field.BadRecordException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A body of Elasticsearch's bulk API: a line with an action, and then a line with its document. */
public final class BulkBody extends AgentBody {
  private static final List<String> ACTIONS = List.of("index", "create", "update", "delete");
  private static final int MAX_ACTION_CHARS = 4096;
  private static final int FAULTS_EXPLAINED = 100;
  private static final String FURTHER_FAULT = "unreadable";
  private static final String FURTHER_HOLD = "a fact is missing";

  /** The longest index and id that Elasticsearch allows. */
  private static final int MAX_INDEX_CHARS = 255;

  private static final int MAX_ID_CHARS = 512;

  private static final int BYTES_PER_ITEM = 40;
  private static final int BYTES_PER_TEXT = 48;

  /** A reservation takes a lock, so it is made for many items at once. */
  private static final int RESERVED_TOGETHER_BYTES = 64 << 10;

  private final List<Item> items = new ArrayList<>();
  private final Set<SenderFact> missing = EnumSet.noneOf(SenderFact.class);
  private boolean holdsItems;
  private boolean isWhollyRead;
  private int faultCount;
  private long itemBytes;
  private long reservedBytes;
  private Optional<HashCode> hashOfIds = Optional.empty();

  private final String defaultIndex;
  private final String defaultPipeline;

  private record Action(String line, String name, String id, AgentEvents.Source source) {}

  /**
   * What became of one action.
   *
   * @param fault why it gave no links, or null if it was read
   * @param mayRetry whether it may be read if it is sent again
   */
  public record Item(
      String action, String index, String id, @Nullable String fault, boolean mayRetry) {
    public boolean isDelete() {
      return action.equals("delete");
    }
  }

  /** The index and the pipeline are the request's, or empty. An action may name its own. */
  public BulkBody(Function<String, Optional<BodyFormat>> formats, String index, String pipeline) {
    super(formats, index);
    this.defaultIndex = index;
    this.defaultPipeline = pipeline;
  }

  /** From now on, a missing fact refuses only the items that need it, where that is safe. */
  public void holdByItem() {
    holdsItems = true;
  }

  public List<Item> items() {
    return Collections.unmodifiableList(items);
  }

  /** The heap that the items take. It was reserved together with the body's links. */
  public long itemBytes() {
    return itemBytes;
  }

  /** The facts for whose lack items are held. */
  public Set<SenderFact> missingFacts() {
    return Collections.unmodifiableSet(missing);
  }

  public boolean isWhollyRead() {
    return isWhollyRead;
  }

  @Override
  public Optional<HashCode> hashOfIds() {
    return hashOfIds;
  }

  @Override
  public boolean repliesByEvent() {
    return holdsItems;
  }

  @Override
  void readAll(RecordBuffer window, AgentEvents events, ParsedBodyBuilder packer)
      throws IOException {
    packer.itemizeFaults(
        (number, detail) -> {
          if (items.get(number - 1).fault() == null) {
            fail(number, detail, false);
          }
        });
    var lines = new LineSplitter(window, packer);
    Hasher ids = Hashing.sha256().newHasher();
    boolean hasAllIds = true;
    Action action = null;
    while (lines.hasNext()) {
      LineSplitter.Line line = lines.next();
      if (line.text().isBlank()) {
        continue;
      }
      action = action != null && line.text().equals(action.line()) ? action : actionIn(line);
      int number = nextEvent();
      String index = action.source().stream().isEmpty() ? defaultIndex : action.source().stream();
      addItem(action, index);
      if (itemBytes - reservedBytes > RESERVED_TOGETHER_BYTES) {
        reserveItems(packer);
      }
      hasAllIds &= !action.id().isEmpty();
      // An id is unique only within its index.
      for (String part : List.of(index, action.id())) {
        ids.putInt(part.length()).putUnencodedChars(part);
      }
      if (action.name().equals("delete")) {
        events.reject(number, "only a cut deletes links");
      } else if (lines.hasNext()) {
        readDocument(number, action, lines.next(), events);
      } else {
        throw malformed(line, "the action has no document after it");
      }
    }
    reserveItems(packer);
    hashOfIds = hasAllIds ? Optional.of(ids.hash()) : Optional.empty();
    isWhollyRead = true;
  }

  private void addItem(Action action, String index) {
    Item last = items.isEmpty() ? new Item("", "", "", null, false) : items.getLast();
    itemBytes += BYTES_PER_ITEM;
    items.add(
        new Item(
            action.name(),
            kept(Ascii.truncate(index, MAX_INDEX_CHARS, ""), last.index()),
            kept(Ascii.truncate(action.id(), MAX_ID_CHARS, ""), last.id()),
            null,
            false));
  }

  /** Counts the text, unless it can be shared with the item before. */
  private String kept(String text, String before) {
    if (text.equals(before)) {
      return before;
    }
    itemBytes +=
        BYTES_PER_TEXT + (CharMatcher.ascii().matchesAllOf(text) ? 1L : 2L) * text.length();
    return text;
  }

  private void reserveItems(ParsedBodyBuilder packer) {
    packer.reserve(itemBytes - reservedBytes);
    reservedBytes = itemBytes;
  }

  private void fail(int number, String detail, boolean mayRetry) {
    Item item = items.get(number - 1);
    String further = mayRetry ? FURTHER_HOLD : FURTHER_FAULT;
    String fault = faultCount++ < FAULTS_EXPLAINED ? detail : further;
    items.set(number - 1, new Item(item.action(), item.index(), item.id(), fault, mayRetry));
  }

  private void readDocument(int number, Action action, LineSplitter.Line line, AgentEvents events)
      throws IOException {
    BadRecordException fault = line.fault();
    String document = line.text().strip();
    if (fault != null) {
      events.reject(number, fault.detail());
    } else if (action.name().equals("update")) {
      events.reject(number, "links cannot be updated, so use the action index or create");
    } else if (!document.startsWith("{")) {
      events.reject(number, "expected a JSON object");
    } else if (holdsItems) {
      events
          .addOrHold(number, action.source(), document)
          .ifPresent(
              refusal -> {
                SenderFact.missingIn(refusal).ifPresent(missing::add);
                fail(number, refusal.detail(), true);
              });
    } else {
      events.add(number, action.source(), document);
    }
  }

  private Action actionIn(LineSplitter.Line line) {
    try {
      JsonNode action = Json.MAPPER.readTree(Ascii.truncate(line.text(), MAX_ACTION_CHARS, ""));
      for (String name : ACTIONS) {
        if (action.size() == 1 && action.path(name).isObject()) {
          String index = action.path(name).path("_index").asText("");
          String pipeline = action.path(name).path("pipeline").asText(defaultPipeline);
          boolean namesPipeline = !pipeline.isEmpty() && !pipeline.equals("_none");
          return new Action(
              line.text(),
              name,
              action.path(name).path("_id").asText(""),
              new AgentEvents.Source(named(index), Optional.empty(), index, namesPipeline, ""));
        }
      }
    } catch (JsonProcessingException broken) {
      throw malformed(line, "an action must be JSON of at most 4 KiB");
    }
    throw malformed(line, "expected one of the actions " + ACTIONS);
  }

  private static Refusal malformed(LineSplitter.Line line, String detail) {
    return new Refusal(Code.INVALID_LINK, "Line " + line.number() + ": " + detail + ".");
  }
}
