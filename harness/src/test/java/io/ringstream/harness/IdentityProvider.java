package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ringstream.api.Json;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.WebDriverException;

/** A real OpenID provider on loopback: npm's oidc-provider, which {@code bin/test} installs. */
final class IdentityProvider implements AutoCloseable {
  static final String CLIENT_ID = "ringstream";
  static final String CLIENT_SECRET = "hush~hush+7f3a/9c1e=";
  private static final Path HOME = Path.of("src/test/provider");

  private final Process process;
  private final String issuer;

  /** {@code groups} are by account. An account's address is its name at soc.example. */
  IdentityProvider(int port, List<String> redirects, Map<String, List<String>> groups, Path log)
      throws IOException {
    Map<String, Object> client =
        Map.of("client_id", CLIENT_ID, "client_secret", CLIENT_SECRET, "redirect_uris", redirects);
    String settings =
        Json.MAPPER.writeValueAsString(Map.of("port", port, "client", client, "groups", groups));
    issuer = "http://127.0.0.1:" + port;
    process =
        new ProcessBuilder("node", HOME.resolve("provider.js").toString(), settings)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    var endpoint = new Endpoint(URI.create(issuer), null);
    Await.until(
        "the provider",
        () -> endpoint.send(Request.get("/jwks")),
        reply -> reply.isSuccess() || !process.isAlive());
    endpoint.hangUp();
    assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
  }

  /** Skips the tests that need it if it is missing, except in CI, where they fail. */
  static void requireInstalled() {
    boolean installed = Files.isDirectory(HOME.resolve("node_modules/oidc-provider"));
    String missing = "The tests of sign-on need: npm ci --prefix harness/" + HOME;
    if ("true".equals(System.getenv("CI"))) {
      assertThat(installed).as(missing).isTrue();
    }
    assumeTrue(installed, missing);
  }

  void closeAccount(String account) {
    order("/close/" + account);
  }

  void removeGroups(String account) {
    order("/ungroup/" + account);
  }

  private void order(String path) {
    var endpoint = new Endpoint(URI.create(issuer), null);
    assertThat(endpoint.send(Request.get(path)).isSuccess()).isTrue();
    endpoint.hangUp();
  }

  String issuer() {
    return issuer;
  }

  /** Fills in the provider's own pages, and returns once it has sent the browser away. */
  void signIn(Browser browser, String account) {
    awaitPage(browser, "return document.readyState === 'complete' && !!document.forms[0]?.login");
    browser.run(
        "const [form] = document.forms; form.login.value = form.password.value = arguments[0];",
        account);
    // It asks for consent only the first time.
    String submitOnce =
        """
        const form = document.readyState === "complete" && document.querySelector(".login-card form");
        if (form && !window.isSubmitted) {
          window.isSubmitted = true;
          setTimeout(() => form.submit());
        }
        return location.origin !== "%s";
        """
            .formatted(issuer);
    awaitPage(browser, submitOnce);
  }

  /** Waits until a script returns true. It fails whenever a redirect takes its page away. */
  static void awaitPage(Browser browser, String script) {
    Await.until(
        script,
        () -> {
          try {
            return browser.run(script);
          } catch (WebDriverException betweenPages) {
            return betweenPages;
          }
        },
        Boolean.TRUE::equals);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
