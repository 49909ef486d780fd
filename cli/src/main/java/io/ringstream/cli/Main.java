package io.ringstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Refusal;
import io.ringstream.cli.access.AuditCommand;
import io.ringstream.cli.access.InitCommand;
import io.ringstream.cli.access.TokenCommand;
import io.ringstream.cli.admin.AssetsCommand;
import io.ringstream.cli.admin.BackupCommand;
import io.ringstream.cli.admin.BackupsCommand;
import io.ringstream.cli.admin.CheckCommand;
import io.ringstream.cli.admin.MappingCommand;
import io.ringstream.cli.admin.NodesCommand;
import io.ringstream.cli.admin.RealmCommand;
import io.ringstream.cli.admin.RestoreCommand;
import io.ringstream.cli.admin.ShardsCommand;
import io.ringstream.cli.admin.UpgradeCommand;
import io.ringstream.cli.demo.DemoCommand;
import io.ringstream.cli.job.ClockCommand;
import io.ringstream.cli.job.CutCommand;
import io.ringstream.cli.job.HoldCommand;
import io.ringstream.cli.job.MuteCommand;
import io.ringstream.cli.job.PolicyCommand;
import io.ringstream.cli.job.TagCommand;
import io.ringstream.cli.kafka.KafkaCommand;
import io.ringstream.cli.local.LocalCommand;
import io.ringstream.cli.local.NodeCommand;
import io.ringstream.cli.local.TrainCommand;
import io.ringstream.cli.query.ChangesCommand;
import io.ringstream.cli.query.ConnectedCommand;
import io.ringstream.cli.query.ExportCommand;
import io.ringstream.cli.query.ExportsCommand;
import io.ringstream.cli.query.GroupCommand;
import io.ringstream.cli.query.GroupsCommand;
import io.ringstream.cli.query.HistoryCommand;
import io.ringstream.cli.query.HubsCommand;
import io.ringstream.cli.query.LinksCommand;
import io.ringstream.cli.query.LookupCommand;
import io.ringstream.cli.query.MembersCommand;
import io.ringstream.cli.query.NeighborsCommand;
import io.ringstream.cli.query.PathCommand;
import io.ringstream.cli.query.ReachCommand;
import io.ringstream.cli.query.SearchCommand;
import io.ringstream.cli.query.StatusCommand;
import io.ringstream.cli.query.SummaryCommand;
import io.ringstream.cli.remote.ConsoleCommand;
import io.ringstream.cli.send.SendCommand;
import io.ringstream.cli.signon.LoginCommand;
import io.ringstream.cli.signon.LogoutCommand;
import io.ringstream.cli.signon.PeopleCommand;
import io.ringstream.cli.signon.SignOnCommand;
import io.ringstream.cli.signon.WhoamiCommand;
import io.ringstream.cli.terminal.CompletionCommand;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.StandardOutput;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.cli.view.ViewCommand;
import io.ringstream.cli.watch.AlertsCommand;
import io.ringstream.cli.watch.WatchCommand;
import io.ringstream.platform.config.LocalPath;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.config.UnitParser;
import io.ringstream.platform.disk.NewerFormatException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point, and the one place where a failure becomes a sentence and an exit code. */
@Command(
    name = "ringstream",
    description = "Keeps the connected groups of an endless stream of links current.%n",
    footer = "%nNew here? Run: ringstream demo",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Done, or the answer is yes.",
      "1:The answer is no: not connected, unknown, not healthy, or not carried out.",
      "2:It cannot work as written. The message says what to change.",
      "3:No sure answer now. Try again."
    },
    subcommands = {
      DemoCommand.class,
      SendCommand.class,
      KafkaCommand.class,
      ConnectedCommand.class,
      GroupCommand.class,
      LookupCommand.class,
      MembersCommand.class,
      SearchCommand.class,
      NeighborsCommand.class,
      LinksCommand.class,
      ReachCommand.class,
      HistoryCommand.class,
      ChangesCommand.class,
      PathCommand.class,
      SummaryCommand.class,
      GroupsCommand.class,
      HubsCommand.class,
      ExportCommand.class,
      ExportsCommand.class,
      ViewCommand.class,
      ConsoleCommand.class,
      WatchCommand.class,
      AlertsCommand.class,
      CutCommand.class,
      MuteCommand.class,
      TagCommand.class,
      HoldCommand.class,
      PolicyCommand.class,
      ClockCommand.class,
      StatusCommand.class,
      NodesCommand.class,
      ShardsCommand.class,
      UpgradeCommand.class,
      BackupCommand.class,
      BackupsCommand.class,
      RestoreCommand.class,
      LoginCommand.class,
      LogoutCommand.class,
      WhoamiCommand.class,
      SignOnCommand.class,
      PeopleCommand.class,
      TokenCommand.class,
      RealmCommand.class,
      MappingCommand.class,
      AssetsCommand.class,
      AuditCommand.class,
      InitCommand.class,
      LocalCommand.class,
      NodeCommand.class,
      TrainCommand.class,
      CheckCommand.class,
      CompletionCommand.class
    })
public final class Main {
  @Mixin Options options = new Options();

  /** The options that come before a command. */
  static final class Options {
    @Option(
        names = {"-h", "--help"},
        usageHelp = true,
        scope = ScopeType.INHERIT,
        description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;
  }

  /** Setting up all the other commands would delay the one that is named by most of a second. */
  @Command(name = "ringstream")
  static final class OneCommand {
    @Mixin Options options = new Options();
  }

  private Main() {}

  @SuppressWarnings("CatchAndPrintStackTrace")
  public static void main(String[] arguments) {
    int code = Exit.BUG;
    try {
      // Unlike System.out, this stream tells when its reader has gone.
      var out =
          new PrintWriter(
              new StandardOutput(new FileOutputStream(FileDescriptor.out), System.err::println),
              true,
              UTF_8);
      code = commandsFor(arguments.length == 0 ? "" : arguments[0]).setOut(out).execute(arguments);
    } catch (Error fatal) {
      fatal.printStackTrace();
    } finally {
      // Left to itself, the JVM would exit with 1, which means "no".
      System.exit(code);
    }
  }

  private static CommandLine commandsFor(String name) {
    List<Class<?>> needOthers = List.of(DemoCommand.class, CompletionCommand.class);
    return Stream.of(Main.class.getAnnotation(Command.class).subcommands())
        .filter(command -> !needOthers.contains(command))
        .filter(command -> command.getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .map(command -> configure(new CommandLine(new OneCommand()).addSubcommand(command)))
        .orElseGet(Main::commands);
  }

  public static CommandLine commands() {
    return configure(new CommandLine(new Main()));
  }

  private static CommandLine configure(CommandLine commands) {
    commands.getCommandSpec().version(Main.class.getPackage().getImplementationVersion());
    return commands
        .setExpandAtFiles(false) // An entity's name may start with @.
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, converter(UnitParser::duration))
        .registerConverter(Path.class, converter(LocalPath::parse))
        .setParameterExceptionHandler((misuse, _) -> explain(misuse))
        .setExecutionExceptionHandler((failure, command, _) -> explain(failure, command));
  }

  private static <T> ITypeConverter<T> converter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException bad) {
        throw new TypeConversionException(bad.getMessage());
      }
    };
  }

  private static int explain(ParameterException misuse) {
    CommandLine command = misuse.getCommandLine();
    if ("Missing required subcommand".equals(misuse.getMessage())) {
      command.usage(command.getErr());
      return Exit.INVALID;
    }
    var terminal = new Terminal(command);
    terminal.note(String.valueOf(misuse.getMessage()));
    UnmatchedArgumentException.printSuggestions(misuse, command.getErr());
    terminal.note("See: " + command.getCommandSpec().qualifiedName() + " --help");
    return Exit.INVALID;
  }

  private static int explain(Exception failure, CommandLine command) {
    var terminal = new Terminal(command);
    String message = Objects.requireNonNullElse(failure.getMessage(), "");
    return switch (failure) {
      case CancellationException _, InterruptedException _ -> Exit.INTERRUPTED;
      case Failure _, StartupException _, NewerFormatException _ -> {
        terminal.note(message);
        yield Exit.INVALID;
      }
      case Refusal refusal -> {
        terminal.note(message);
        yield Exit.after(refusal);
      }
      case IOException _, UncheckedIOException _ -> {
        terminal.note("A file cannot be used: " + failure);
        yield Exit.INVALID;
      }
      default -> {
        failure.printStackTrace(command.getErr());
        yield Exit.BUG;
      }
    };
  }
}
