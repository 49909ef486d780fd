package io.ringstream.ingest.format;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.ingest.format.mapping.RecordArrayStream;
import io.ringstream.model.ChunkBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Parses request bodies into batches. An instance is expensive to create and should be reused. It
 * is not thread-safe.
 */
public final class BodyParser {
  /** Hashes are stored and compared between nodes, so neither this nor the function may change. */
  private static final long HASH_SEED = 0x52696e6773L;

  private final ChunkBuilder builder = new ChunkBuilder();
  private final byte[] buffer = new byte[RecordBuffer.USUAL_BYTES];
  private final HashStream64 hash = Hashing.komihash5_0(HASH_SEED).hashStream();
  private OptionalLong refusedHash = OptionalLong.empty();

  /**
   * Reads a body to its end, without ever holding it whole.
   *
   * @param contentEncoding the header, if any; gzip and zstd are also known by their first bytes
   * @param onPacked is told the size in bytes of each chunk before it is kept, and may refuse
   * @throws Refusal if the body is bad or too large; the parser can then be reused
   */
  public ParsedBody read(
      InputStream raw,
      @Nullable String contentEncoding,
      ParseOptions reading,
      LongConsumer onPacked) {
    return read(raw, contentEncoding, reading, onPacked, () -> {}, null);
  }

  /**
   * The same, but {@code beforeEachRead} runs once for each buffer of the plain body, and may
   * refuse.
   *
   * @param agent the protocol in which the records are wrapped, if any
   */
  public ParsedBody read(
      InputStream raw,
      @Nullable String contentEncoding,
      ParseOptions reading,
      LongConsumer onPacked,
      Runnable beforeEachRead,
      @Nullable AgentBody agent) {
    beginHash(reading);
    refusedHash = OptionalLong.empty();
    try (var plain = new DecompressedBody(raw, contentEncoding, hash, beforeEachRead)) {
      return readAll(plain, reading, onPacked, agent);
    } catch (IOException e) {
      throw new Refusal(
          Code.INVALID_REQUEST,
          "The body is cut short or wrongly compressed: "
              + Objects.requireNonNullElse(e.getMessage(), "it ends too early"));
    } finally {
      if (builder.size() > 0) {
        builder.take();
      }
    }
  }

  /** The hash of the last body, if it was refused for its content, format or token. */
  public OptionalLong hashOfRefusedBody() {
    return refusedHash;
  }

  private ParsedBody readAll(
      InputStream plain, ParseOptions reading, LongConsumer onPacked, @Nullable AgentBody agent)
      throws IOException {
    try (var objects = new JsonObjectParser()) {
      var packer = new ParsedBodyBuilder(builder, reading, onPacked);
      // An agent's events are unwrapped one by one.
      List<String> keys = reading.format().recordKeys();
      var window =
          new RecordBuffer(agent == null ? RecordArrayStream.of(plain, keys) : plain, buffer);
      window.skipByteOrderMark();
      if (agent == null) {
        FormatReader.of(reading.format(), reading, packer, objects).readAll(window);
      } else {
        var events =
            new AgentEvents(
                packer, agent, reading, it -> FormatReader.of(it, reading, packer, objects));
        agent.readAll(window, events, packer);
      }
      return packer.finish(hash.getAsLong());
    } catch (Refusal refusal) {
      if (mayOnceHavePassed(refusal)) {
        // A decompression bomb or a failed checksum explains a bad line, and is the better thing to
        // report.
        plain.transferTo(OutputStream.nullOutputStream());
        refusedHash = OptionalLong.of(hash.getAsLong());
      }
      throw refusal;
    }
  }

  /** A release, a mapping or a token's limits may have changed since the body's first try. */
  private static boolean mayOnceHavePassed(Refusal refusal) {
    return switch (refusal.code()) {
      case INVALID_LINK, INVALID_REQUEST, FORBIDDEN -> true;
      case TOO_LARGE -> refusal.where().containsKey("links_per_second");
      default -> false;
    };
  }

  private void beginHash(ParseOptions reading) {
    hash.reset()
        .putString(reading.format().storedName())
        .putBoolean(reading.skipErrors())
        .putBoolean(reading.sensor() != null)
        .putString(Objects.requireNonNullElse(reading.sensor(), reading.defaultSensor()));
    hashAll(reading.tags());
    hashAll(new TreeSet<>(reading.extras()));
    // No count goes first, so that a body without declarations keeps the hash that is stored.
    reading.declared().parameters().forEach((name, value) -> hash.putString(name).putString(value));
  }

  private void hashAll(Collection<String> options) {
    hash.putInt(options.size());
    options.forEach(hash::putString);
  }
}
