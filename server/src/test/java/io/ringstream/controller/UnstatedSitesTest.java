package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.SiteNames;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.ControllerMessages.SetToken;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.ingest.Renamings;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.Author;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UnstatedSitesTest {
  private final NextControllerState state =
      new NextControllerState(CommitBatcherTest.founded(1).state());

  @BeforeEach
  void beginBeforeTheFinalize() {
    state.revise(state.metadata().withFeatureLevel(FeatureLevels.SECOND));
  }

  @Test
  void onlyTheFirstSensorMayLeaveOutItsSite() {
    request("first", null, Map.of());
    request("first", null, Map.of());

    assertThatThrownBy(() -> request("second", null, Map.of())).hasMessageContaining("its site");
    request("second", "", Map.of());
    assertThat(state.metadata().access().tokens().named("second")).isPresent();
  }

  @Test
  void theFinalizeWaitsUntilEachSensorsSiteIsStated() {
    AccessTokenUpdater.set(state, sensor("hq"));
    assertThat(MissingFacts.in(state, new Renamings())).isEmpty();
    List.of(sensor("annex"), sensor("lima"), sensor("new").withSite(SiteNames.AWAITED))
        .forEach(token -> AccessTokenUpdater.set(state, token));
    assertThat(MissingFacts.in(state, new Renamings()))
        .singleElement()
        .asString()
        .contains("annex, hq, lima, new.");

    request("hq", "", Map.of());
    request("lima", "lima", Map.of());
    request("new", "", Map.of());
    assertThat(MissingFacts.in(state, new Renamings()))
        .singleElement()
        .asString()
        .contains(": annex.");

    request("annex", "", Map.of());
    assertThat(MissingFacts.in(state, new Renamings())).isEmpty();
    assertThat(state.metadata().access().tokens().named("hq").map(Token::site)).contains("");
  }

  @Test
  void aTokenStatesNoFactThatTheEarlierReleaseCouldNotRead() {
    assertThatThrownBy(() -> request("wall", "", Map.of("time_zone", "UTC")))
        .hasMessageContaining("upgrade finalize");
  }

  @Test
  void theSensorsOfAnOlderBackupAwaitTheirSitesIfSeveralHaveNone() {
    Token oslo = sensor("oslo").withSite("oslo");

    assertThat(UnstatedSites.awaitedIn(List.of(sensor("a"), sensor("b"), oslo)))
        .extracting(Token::site)
        .containsExactly(SiteNames.AWAITED, SiteNames.AWAITED, "oslo");
    assertThat(UnstatedSites.awaitedIn(List.of(sensor("a"), oslo))).noneMatch(Token::awaitsSite);
  }

  private void request(String name, String site, Map<String, String> facts) {
    AccessTokenUpdater.set(state, new SetToken(sensor(name), site, facts, Author.cluster("test")));
  }

  private static Token sensor(String name) {
    return new Token(name, Token.Role.SENSOR, name, null, "test", Instant.EPOCH);
  }
}
