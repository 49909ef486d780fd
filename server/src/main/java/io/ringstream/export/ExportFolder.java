package io.ringstream.export;

import com.google.common.hash.Hashing;
import io.ringstream.api.GraphExport;
import io.ringstream.api.Json;
import io.ringstream.backup.store.BackupLocation;
import io.ringstream.backup.store.BackupStore;
import io.ringstream.backup.store.BackupStoreException;
import io.ringstream.metadata.StoredExport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one export in its store. Every call blocks. Each attempt has a folder that is named
 * by its digest, so files from different results cannot mix.
 *
 * <pre>
 * ID/manifest.json
 * ID/DIGEST/part-SHARD-NUMBER.parquet
 * ID/DIGEST/shard-SHARD.json             that shard's parts, until the manifest has them
 * </pre>
 */
final class ExportFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ExportFolder.class);
  private static final String MANIFEST = "manifest.json";
  private static final Pattern OF_AN_ATTEMPT =
      Pattern.compile("\\p{XDigit}{16}/(part-\\d+-\\d+\\.(parquet|csv\\.gz)|shard-\\d+\\.json)");

  private final BackupStore store;
  private final String folder;
  private final GraphExport.Format format;

  ExportFolder(BackupStore.Factory stores, StoredExport export) {
    this.store = stores.open(BackupLocation.parse(export.to()));
    this.folder = export.id() + "/";
    this.format = export.format();
  }

  static String partPath(long digest, int shard, int number, String extension) {
    return String.format(
        Locale.ROOT,
        "%s/part-%04d-%05d%s",
        HexFormat.of().toHexDigits(digest),
        shard,
        number,
        extension);
  }

  static GraphExport.Part part(String path, long rows, byte[] bytes) {
    return new GraphExport.Part(path, rows, Hashing.sha256().hashBytes(bytes).toString());
  }

  static String listPath(long digest, int shard) {
    return String.format(
        Locale.ROOT, "%s/shard-%04d.json", HexFormat.of().toHexDigits(digest), shard);
  }

  static byte[] json(Object value) {
    try {
      return Json.MAPPER.writeValueAsBytes(value);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  void put(String path, byte[] bytes) {
    store.put(folder + path, bytes);
  }

  void requireNoExport() {
    if (store.get(folder + MANIFEST).isPresent()) {
      throw taken();
    }
  }

  /** Whether the export with that cursor is in the folder, and whole. */
  boolean hasAllFilesOf(String cursor) {
    Set<String> present = paths();
    return read(MANIFEST, GraphExport.Manifest.class)
        .filter(manifest -> cursor.equals(manifest.cursor()))
        .filter(manifest -> manifest.files().stream().allMatch(it -> present.contains(it.path())))
        .isPresent();
  }

  /** Writes the manifest, and deletes what other attempts have left. It may be repeated. */
  void finish(StoredExport.Attempt attempt, String cursor) {
    Set<String> present = paths();
    if (!present.contains(MANIFEST)) {
      store.putIfAbsent(folder + MANIFEST, json(manifestOf(attempt, cursor, present)));
    }
    GraphExport.Manifest manifest =
        read(MANIFEST, GraphExport.Manifest.class).orElseThrow(ExportFolder::incomplete);
    if (!cursor.equals(manifest.cursor())) {
      throw taken();
    }
    List<String> parts = manifest.files().stream().map(GraphExport.Part::path).toList();
    store.share(Stream.concat(parts.stream(), Stream.of(MANIFEST)).map(folder::concat).toList());
    parts.forEach(present::remove);
    try {
      store.delete(
          present.stream().filter(OF_AN_ATTEMPT.asMatchPredicate()).map(folder::concat).toList());
    } catch (BackupStoreException failure) {
      LOG.warn(
          "The export in {} is whole, but has other files too. {}", folder, failure.getMessage());
    }
  }

  private Set<String> paths() {
    Set<String> paths = new HashSet<>();
    store.list(folder).keySet().forEach(key -> paths.add(key.substring(folder.length())));
    return paths;
  }

  private GraphExport.Manifest manifestOf(
      StoredExport.Attempt attempt, String cursor, Set<String> present) {
    var parts = new ArrayList<GraphExport.Part>();
    for (int shard = 0; shard < attempt.start().positions().size(); shard++) {
      String path = listPath(attempt.digest(), shard);
      parts.addAll(
          List.of(read(path, GraphExport.Part[].class).orElseThrow(ExportFolder::incomplete)));
    }
    if (!parts.stream().allMatch(part -> present.contains(part.path()))
        || parts.stream().mapToLong(GraphExport.Part::rows).sum() != attempt.entities()) {
      throw incomplete();
    }
    if (parts.isEmpty()) {
      // Readers need a file for the columns.
      PartFile empty = PartFile.of(format);
      byte[] bytes = empty.finish();
      parts.add(part(partPath(attempt.digest(), 0, 0, empty.extension()), 0, bytes));
      put(parts.getFirst().path(), bytes);
    }
    return new GraphExport.Manifest(
        attempt.start().exportedAt(), attempt.entities(), cursor, parts);
  }

  private <T> Optional<T> read(String path, Class<T> type) {
    Optional<byte[]> bytes = store.get(folder + path);
    try {
      return bytes.isEmpty()
          ? Optional.empty()
          : Optional.ofNullable(Json.MAPPER.readValue(bytes.get(), type));
    } catch (IOException _) {
      throw BackupStoreException.permanent("The file " + folder + path + " is not an export's.");
    }
  }

  private BackupStoreException taken() {
    return BackupStoreException.permanent(
        "The store has another export in "
            + folder
            + ". Choose another id, or delete that folder and order it again.");
  }

  private static BackupStoreException incomplete() {
    return BackupStoreException.permanent(
        "Some of its files are missing in the store. All nodes must see the same folder there.");
  }

  @Override
  public void close() {
    store.close();
  }
}
