package io.ringstream.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The file beside the jars from which a node's JVM loads classes and method profiles ahead of time.
 * It fits only the JVM and the jars that made it, so its name has a checksum of those. A cache of
 * other jars would run their code.
 */
record AotCache(Path file) {
  private static final String ANY_NAME = "node-*.aot";

  static AotCache of(Path serverJar) throws IOException {
    var checksum = new CRC32C();
    try (var summed = new CheckedOutputStream(OutputStream.nullOutputStream(), checksum)) {
      for (String property : List.of("java.vm.vendor", "java.vm.version", "os.name", "os.arch")) {
        summed.write(System.getProperty(property, "").getBytes(UTF_8));
      }
      for (Path jar : classPath(serverJar)) {
        Files.copy(jar, summed);
      }
    }
    return new AotCache(
        serverJar.resolveSibling(ANY_NAME.replace("*", Long.toHexString(checksum.getValue()))));
  }

  boolean exists() {
    return Files.isReadable(file);
  }

  List<String> jvmOptions() {
    return exists() ? List.of("-XX:AOTCache=" + file) : List.of();
  }

  /** Moves a finished cache here, and deletes those of other jars. */
  void install(Path written) throws IOException {
    try (var caches = Files.newDirectoryStream(file.resolveSibling("."), ANY_NAME)) {
      for (Path outdated : caches) {
        Files.delete(outdated);
      }
    }
    Files.move(written, file, ATOMIC_MOVE);
  }

  private static List<Path> classPath(Path serverJar) throws IOException {
    var jars = new ArrayList<>(List.of(serverJar));
    try (var jar = new JarFile(serverJar.toFile())) {
      String names = jar.getManifest().getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      Splitter.on(' ').split(names).forEach(name -> jars.add(serverJar.resolveSibling(name)));
    }
    return jars;
  }
}
