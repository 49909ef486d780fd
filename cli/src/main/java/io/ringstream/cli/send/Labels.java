package io.ringstream.cli.send;

import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.BodyOptions;
import io.ringstream.ingest.format.BodyFormat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that sends: which links to take, and how to label them. */
public final class Labels {
  @Option(names = "--tag", paramLabel = "TAG", description = "For every link. May be repeated.")
  private List<String> tags = new ArrayList<>();

  @Option(
      names = "--sensor",
      paramLabel = "NAME",
      description =
          "For every link. Otherwise a link that names none gets the name of its file or topic.")
  private @Nullable String sensor;

  @Option(
      names = "--extra",
      paramLabel = "KIND",
      description =
          "Further links to take from logs: name-to-address, client-to-server or"
              + " account-to-server. May be repeated.")
  private List<String> extras = new ArrayList<>();

  public BodyOptions options(BodyFormat format, boolean skipErrors) {
    return new BodyOptions(Formatting.word(format), sensor, tags, extras, skipErrors);
  }
}
