package io.ringstream.shard.index;

import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.ParseOptions;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.shard.store.LinkStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Feeds one shard's store, and prints what the index's thread spends on a link. See README.md. */
final class IndexCost {
  private static final Indexer.Settings OF_A_2_GB_NODE =
      Indexer.Settings.of(0x1234567890abcdefL, (507L << 20) / 24);
  private static final int LINKS_PER_TURN = 14_000;
  private static final int LINKS_PER_SEGMENT = 3_000_000;

  private interface Work {
    void catchUp(boolean isLast) throws IOException;
  }

  private IndexCost() {}

  public static void main(String[] arguments) throws IOException {
    Path chunks = Path.of(arguments[0]);
    if (Files.notExists(chunks)) {
      packBodies(chunks);
    }
    Path folder = Files.createTempDirectory(chunks.toAbsolutePath().getParent(), "index-cost");
    try (var store = LinkStore.open(folder.resolve("links"), 0);
        var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(chunks)))) {
      Work work = workOf(arguments[1], store, folder.resolve("result"));
      long cpuNanos = 0;
      long writtenBytes = 0;
      while (in.available() > 0) {
        for (long end = store.end() + LINKS_PER_TURN; store.end() < end && in.available() > 0; ) {
          store.append(new PackedChunk(in.readNBytes(in.readInt())));
          store.commit();
        }
        boolean isLast = in.available() == 0;
        if (isLast || store.end() - store.closedEnd() >= LINKS_PER_SEGMENT) {
          store.closeSegment();
        }
        writtenBytes -= bytesWritten();
        cpuNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.catchUp(isLast);
        cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        writtenBytes += bytesWritten();
      }
      double links = store.end();
      System.out.printf(
          "%s: %.0f ns a link, %.1f bytes written, %.1f kept%n",
          arguments[1],
          cpuNanos / links,
          writtenBytes / links,
          bytesIn(folder.resolve("result")) / links);
    } finally {
      DurableFiles.deleteTree(folder);
    }
  }

  private static Work workOf(String kind, LinkStore store, Path folder) throws IOException {
    var loop = new ManualEventLoop();
    DiskLedger ledger = DiskLedger.unlimited();
    switch (kind) {
      case "names" ->
          new Indexer(
              loop, store, new LinkIndex(folder, 0, 0), OF_A_2_GB_NODE, ledger, new Indexer.Copies() {});
      case "pairs" ->
          new PairCounter(loop, store, new PairCounts(folder, 0, 0), OF_A_2_GB_NODE, ledger, () -> true);
      case "hashes" -> {
        return new HashedIndex(store, folder, OF_A_2_GB_NODE.seed(), 0)::catchUp;
      }
      case "hashes+names" -> {
        return new HashedIndex(store, folder, OF_A_2_GB_NODE.seed(), 21)::catchUp;
      }
      default -> throw new IllegalArgumentException("no such kind of work: " + kind);
    }
    return isLast -> loop.runFor(isLast ? 40_000 : 1_000);
  }

  private static void packBodies(Path chunks) throws IOException {
    var in = new DataInputStream(new BufferedInputStream(System.in));
    var options = new ParseOptions(BodyFormat.LINKS, false, "", null, List.of(), Set.of(), 0);
    var parser = new BodyParser();
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(chunks)))) {
      for (byte[] length; (length = in.readNBytes(Integer.BYTES)).length > 0; ) {
        var body = new ByteArrayInputStream(in.readNBytes(ByteBuffer.wrap(length).getInt()));
        for (PackedChunk chunk : parser.read(body, null, options, _ -> {}).chunks()) {
          out.writeInt(chunk.bytes().length);
          out.write(chunk.bytes());
        }
      }
    }
  }

  private static long bytesWritten() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
  }

  private static long bytesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
