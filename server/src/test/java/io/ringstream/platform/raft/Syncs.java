package io.ringstream.platform.raft;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** A test cannot cut the power, but the JVM's flight recorder can tell it what was synced. */
public final class Syncs {
  public interface Action {
    void run() throws Exception;
  }

  private Syncs() {}

  /** What any thread synced meanwhile, in order, by its path from the folder at that time. */
  public static List<String> below(Path folder, Action action) throws Exception {
    Path events = Files.createTempFile("syncs", ".jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.run();
      recording.stop();
      recording.dump(events);
      return RecordingFile.readAllEvents(events).stream()
          .sorted(Comparator.comparing(RecordedEvent::getStartTime))
          .map(event -> Path.of(event.getString("path")))
          .filter(file -> file.startsWith(folder))
          .map(file -> folder.relativize(file).toString())
          .toList();
    } finally {
      Files.delete(events);
    }
  }
}
