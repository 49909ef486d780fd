package io.ringstream.cli.signon;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.client.Ringstream;
import io.ringstream.client.SavedSignIns;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ringstream logout}. A secret is forgotten only once the cluster has ended it. */
@Command(name = "logout", description = "End the sign-in that \"ringstream login\" has saved.")
public final class LogoutCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    SavedSignIns saved = SavedSignIns.ofThisUser();
    var ended = new HashSet<String>();
    for (URI node : remote.urlsForSignIn()) {
      String secret = saved.secretFor(List.of(node)).orElse(null);
      if (secret != null && ended.add(secret)) {
        end(secret);
      }
      Files.deleteIfExists(saved.fileFor(node));
    }
    remote.show(
        Map.of("signed_out", !ended.isEmpty()),
        terminal -> terminal.print(ended.isEmpty() ? "You were not signed in." : "Signed out."));
    return Exit.OK;
  }

  private void end(String secret) throws IOException {
    try (Ringstream cluster = remote.connectWith(secret)) {
      cluster.signOn().signOut();
    } catch (Refusal refusal) {
      // With 401, the session has ended already.
      if (refusal.code() != Code.UNAUTHENTICATED) {
        throw refusal;
      }
    }
  }
}
