package io.ringstream.cli.signon;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Secrets;
import io.ringstream.api.SignOn;
import io.ringstream.cli.access.OwnerOnly;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.client.Ringstream;
import io.ringstream.client.SavedSignIns;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringstream login}. */
@Command(
    name = "login",
    description = {
      "Sign in through your browser, by the cluster's single sign-on.",
      "Commands and the libraries then use that sign-in, unless they are given a token."
    })
public final class LoginCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The browser comes back to http://127.0.0.1:PORT/, which the provider must know."
              + " Default: ${DEFAULT-VALUE}.")
  private int port = 7399;

  @Option(names = "--no-browser", description = "Print the address, and start no browser.")
  private boolean noBrowser;

  @Option(
      names = "--paste",
      description = "For a browser on another machine: paste here the address at which it ends.")
  private boolean paste;

  @Option(
      names = "--reauthenticate",
      description = "Make the provider ask who you are, even if it remembers your browser.")
  private boolean reauthenticate;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (port < 1 || port > 65_535) {
      throw new Failure("--port must be from 1 to 65535.");
    }
    List<URI> nodes = remote.urlsForSignIn();
    URI redirect = URI.create("http://127.0.0.1:" + port + "/");
    String secret = Secrets.generate();
    try (Ringstream cluster = remote.connectWith(secret)) {
      SignOn.Start start = cluster.signOn().start(redirect, reauthenticate);
      ProviderReply reply = paste ? readPasted(start, redirect) : listen(start, redirect);
      cluster.signOn().finish(redirect, reply.code());
      save(nodes, secret);
      WhoamiCommand.show(remote, cluster);
    }
    if (Remote.hasTokenInEnvironment()) {
      remote.terminal().note("Commands go on using $RINGSTREAM_TOKEN until you unset it.");
    }
    return Exit.OK;
  }

  private ProviderReply listen(SignOn.Start start, URI redirect)
      throws IOException, InterruptedException {
    try (var listener = new RedirectListener(redirect, start.state())) {
      showAddress(start);
      if (!noBrowser) {
        openBrowser(start.url());
      }
      return listener.await();
    }
  }

  private ProviderReply readPasted(SignOn.Start start, URI redirect) throws IOException {
    showAddress(start);
    remote
        .terminal()
        .note("The browser then fails to load " + redirect + ". Paste its whole address here:");
    String line = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    return ProviderReply.in(Objects.requireNonNullElse(line, ""), start.state())
        .orElseThrow(() -> new Failure("That is not the address at which this sign-in ended."));
  }

  private void showAddress(SignOn.Start start) {
    remote.terminal().note("Sign in at this address:");
    remote.terminal().note(start.url());
  }

  private void openBrowser(String url) {
    String opener = System.getProperty("os.name").startsWith("Mac") ? "open" : "xdg-open";
    try {
      new ProcessBuilder(opener, url)
          .redirectErrorStream(true)
          .redirectOutput(Redirect.DISCARD)
          .start();
    } catch (IOException _) {
      remote.terminal().note("If your browser is on another machine, start again with --paste.");
    }
  }

  private static void save(List<URI> nodes, String secret) throws IOException {
    SavedSignIns saved = SavedSignIns.ofThisUser();
    if (!Files.isDirectory(saved.folder())) {
      OwnerOnly.folder(saved.folder());
    }
    for (URI node : nodes) {
      OwnerOnly.write(saved.fileFor(node), secret + "\n");
    }
  }
}
