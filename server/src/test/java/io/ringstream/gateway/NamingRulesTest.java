package io.ringstream.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.api.Token;
import io.ringstream.gateway.admission.GatewayFixture;
import io.ringstream.platform.codec.FeatureLevels;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The node has missed a confirmed change of the assets, of a mapping and of a token's site. */
class NamingRulesTest extends GatewayFixture {
  private volatile boolean hasAsked;
  private volatile boolean hasSite;
  private volatile List<String> oldTags = List.of();
  private volatile List<String> newTags = List.of();

  @BeforeEach
  void missTheChanges() {
    cluster.ingestFiles =
        new FakeIngestFiles(() -> completedFuture(true)) {
          @Override
          public CompletableFuture<?> refresh() {
            return CompletableFuture.runAsync(() -> hasAsked = true);
          }

          @Override
          public Optional<Supplier<String>> assets() {
            String csv = "name,address\n%s.corp.example,10.0.1.7\n".formatted(version());
            return Optional.of(() -> csv);
          }

          @Override
          public Optional<Supplier<String>> mapping(String name) {
            String text =
                "rules: [{links: [{src: host(r.%s), dst: host(r.to)}]}]".formatted(version());
            return Optional.of(() -> text);
          }

          @Override
          public Optional<Token> token(String name) {
            return Optional.of(
                new Token(name, Token.Role.SENSOR, "", null, "", Instant.EPOCH)
                    .withSite(hasAsked && hasSite ? "oslo" : "")
                    .withLimits(new Token.Limits(null, hasAsked ? newTags : oldTags, null)));
          }
        };
    start();
  }

  @Test
  void aLogIsNamedByTheNewAssets() throws IOException {
    assertThat(save("zeek", connectionFrom("10.0.1.7")).src()).isEqualTo("host:new.corp.example");
  }

  @Test
  void aLogIsReadWithTheNewMapping() throws IOException {
    assertThat(save("vpn", "{\"old\":\"proxy\",\"new\":\"laptop\",\"to\":\"web\"}\n").src())
        .isEqualTo("host:laptop");
  }

  @Test
  void aLogGetsTheNewSiteOfItsToken() throws IOException {
    hasSite = true;

    assertThat(save("zeek", connectionFrom("10.0.0.5")).src()).isEqualTo("host:oslo/10.0.0.5");
  }

  @Test
  void aTableIsNamedByTheNewAssets() throws IOException {
    cluster.featureLevel = FeatureLevels.THIRD;

    assertThat(save("csv", "src_ip,dst_ip\n10.0.1.7,198.51.100.1\n").src())
        .isEqualTo("host:new.corp.example");
  }

  @Test
  void aLogIsHeldToTheNewLimitsOfItsToken() throws IOException {
    oldTags = List.of("t");

    assertThat(connect().call(POST + "?format=zeek&tag=t", connectionFrom("10.0.0.5")).status())
        .isEqualTo(403);
  }

  @Test
  void plainLinksCannotGiveATagThatWasJustForbidden() throws IOException {
    oldTags = List.of("t");

    assertThat(connect().call(POST + "?tag=t", LINK).status()).isEqualTo(403);
  }

  @Test
  void plainLinksAreNotForbiddenATagThatWasJustAllowed() throws IOException {
    newTags = List.of("t");

    assertThat(connect().call(POST + "?tag=t", LINK).status()).isEqualTo(503);
    assertThat(connect().call(POST + "?tag=t", LINK).status()).isEqualTo(200);
  }

  @Test
  void plainLinksKeepTheirNamesAndSoDoNotWaitForTheController() throws IOException {
    assertThat(save("links", LINK).src()).isEqualTo("host:a");
    assertThat(hasAsked).isFalse();
  }

  private String version() {
    return hasAsked ? "new" : "old";
  }

  private Link save(String format, String body) throws IOException {
    connect().call(POST + "?format=" + format, body);
    return cluster.batches.getFirst().chunks().getFirst().unpack().link(0);
  }

  private static String connectionFrom(String address) {
    return """
        {"ts":1700000000,"id.orig_h":"%s","id.resp_h":"198.51.100.1","id.resp_p":443,"proto":"tcp","conn_state":"SF"}
        """
        .formatted(address);
  }
}
