package io.ringstream.backup.format;

import com.google.common.hash.Hashing;
import io.ringstream.backup.store.BackupStore;
import io.ringstream.backup.store.BackupStoreException;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.NewerFormatException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Reads and writes the backups in one store, which several clusters may share.
 *
 * <pre>
 * manifests/CLUSTER/START                          {@link BackupManifest}
 * data/CLUSTER/settings/START-HASH.settings        {@link BackupSettings}
 * data/CLUSTER/settings/START-HASH.part            {@link BackupSettings.Part}
 * data/CLUSTER/shard-N/START-HASH.index            {@link PageIndex}
 * data/CLUSTER/shard-N/START-FROM-TO-LINKS.page    {@link BackupPage}
 * data/CLUSTER/shard-N/START-HASH.edits            {@link PageEdits}
 * </pre>
 *
 * START names the backup that wrote the file. Later ones may share its parts, pages and edits. A
 * key determines what its file means, so two writers of one key do no harm. Each file is a {@link
 * ChecksummedFile} that also holds its own key, so none can stand in for another. A file that is
 * missing or damaged is a permanent {@link BackupStoreException}.
 */
public record BackupRepository(BackupStore store) implements AutoCloseable {
  private static final int MAGIC = 0x52534246; // RSBF
  private static final String MANIFESTS = "manifests/";

  @StoredFormat
  private record NamedFile(String key, byte[] content) {}

  public static String manifestKey(String cluster, long startedMillis) {
    return MANIFESTS + cluster + "/" + startedMillis;
  }

  public static String settingsFolder(String cluster) {
    return "data/" + cluster + "/settings/";
  }

  public static String shardFolder(String cluster, int shard) {
    return "data/" + cluster + "/shard-" + shard + "/";
  }

  /** What follows START in the key of a file that is named by its content. */
  public static String hashedSuffix(Object content, String extension) {
    String hash = Hashing.sha256().hashBytes(CborCodec.encode(content)).toString();
    return "-" + hash.substring(0, 32) + "." + extension;
  }

  /** The finished backups of all clusters, oldest first. */
  public List<BackupManifest> manifests() {
    return manifestsIn(MANIFESTS);
  }

  public List<BackupManifest> manifestsOf(String cluster) {
    return manifestsIn(MANIFESTS + cluster + "/");
  }

  public BackupSettings settings(BackupManifest manifest) {
    return read(manifest.settings(), BackupSettings.class);
  }

  public byte[] part(String key) {
    return read(key, BackupSettings.Part.class).bytes();
  }

  public List<PageIndex.Entry> pages(BackupManifest.Shard shard) {
    return read(shard.index(), PageIndex.class).pages();
  }

  /** A page's links as they stood at its backup's watermark. */
  public List<PackedChunk> links(PageIndex.Entry entry) {
    BackupPage page = read(entry.key(), BackupPage.class);
    List<PackedChunk> chunks =
        entry.edits() == null ? page.chunks() : read(entry.edits(), PageEdits.class).applyTo(page);
    if (chunks.stream().mapToInt(PackedChunk::links).sum() != entry.links()) {
      throw unusable(entry.key(), "has other links than its index says");
    }
    return chunks;
  }

  /** Returns the file's size. */
  public long write(String key, Object content) {
    byte[] bytes =
        ChecksummedFile.framed(
            MAGIC, CborCodec.encode(new NamedFile(key, CborCodec.encode(content))));
    store.put(key, bytes);
    return bytes.length;
  }

  public <T> T read(String key, Class<T> type) {
    byte[] bytes = store.get(key).orElseThrow(() -> unusable(key, "is missing"));
    try {
      NamedFile file =
          CborCodec.decodeStored(
              ChecksummedFile.unframed(Path.of(key), bytes, MAGIC), NamedFile.class);
      if (!file.key().equals(key)) {
        throw unusable(key, "belongs elsewhere");
      }
      return CborCodec.decodeStored(file.content(), type);
    } catch (CorruptFileException _) {
      throw unusable(key, "is damaged");
    } catch (NewerFormatException _) {
      throw unusable(key, "was written by a later release");
    }
  }

  /** Empty if the file is missing, damaged or forbidden. */
  public <T> Optional<T> readIfSound(String key, Class<T> type) {
    try {
      return Optional.of(read(key, type));
    } catch (BackupStoreException failure) {
      if (failure.isPermanent()) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  @Override
  public void close() {
    store.close();
  }

  private List<BackupManifest> manifestsIn(String folder) {
    return store.list(folder).keySet().stream()
        .filter(key -> key.matches(".*/[0-9]+"))
        .map(key -> read(key, BackupManifest.class))
        .sorted(Comparator.comparingLong(BackupManifest::startedMillis))
        .toList();
  }

  private static BackupStoreException unusable(String key, String why) {
    return BackupStoreException.permanent("The backup's file " + key + " " + why + ".");
  }
}
