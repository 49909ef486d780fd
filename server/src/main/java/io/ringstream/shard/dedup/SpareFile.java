package io.ringstream.shard.dedup;

import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.platform.disk.DurableFiles;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of producers that the replica's snapshot does not vouch for. The shard may have gone on
 * without its spills, or this may be their only copy. {@link SpillDigests} tell which.
 */
record SpareFile(Path path, SpillRange range, long digest) {
  private static final Pattern NAME =
      Pattern.compile("(\\d{1,9})-(\\d{1,9})\\.(\\p{XDigit}{16})\\.spare");

  /** Returns nothing if the name is not that of a spare. */
  static Optional<SpareFile> of(Path file) {
    return Optional.of(NAME.matcher(file.getFileName().toString()))
        .filter(Matcher::matches)
        .map(
            name ->
                new SpareFile(
                    file,
                    new SpillRange(
                        Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2))),
                    HexFormat.fromHexDigitsToLong(name.group(3))));
  }

  /** Makes the file a spare in that folder, or deletes it if nothing could vouch for it. */
  static void keep(Path file, Path folder) {
    SpillRange.ofFile(file)
        .flatMap(range -> spareOf(file, range, folder))
        .ifPresentOrElse(
            spare -> {
              DurableFiles.createDirectories(folder);
              DurableFiles.move(file, spare.path());
            },
            () -> DurableFiles.deleteTree(file));
  }

  private static Optional<SpareFile> spareOf(Path file, SpillRange range, Path folder) {
    try (var opened = new ProducerFile(file, range)) {
      long digest = opened.digest();
      String name = range.from() + "-" + range.to() + "." + HexFormat.of().toHexDigits(digest);
      return Optional.of(new SpareFile(folder.resolve(name + ".spare"), range, digest))
          .filter(_ -> digest != SpillDigests.UNKNOWN);
    } catch (CorruptPageException _) {
      return Optional.empty();
    }
  }
}
