package io.ringstream.gateway.signon;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.PlainObject;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import io.ringstream.KnownBug;
import io.ringstream.api.Json;
import io.ringstream.api.Secrets;
import io.ringstream.api.SignOn;
import io.ringstream.gateway.FakeProvider;
import io.ringstream.gateway.FakeSignOn;
import io.ringstream.gateway.RawHttpClient;
import io.ringstream.gateway.RawHttpClient.Response;
import io.ringstream.gateway.admission.GatewayFixture;
import io.ringstream.service.Author;
import io.ringstream.service.SignOnApi.ProviderToken;
import io.ringstream.service.SignOnApi.Registration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a real provider cannot be made to do: send bad ID tokens, or hang. */
class SignInTest extends GatewayFixture {
  private static final Map<String, String> WITHOUT_ID_TOKEN =
      Map.of("access_token", "b", "token_type", "Bearer");

  private final String secret = Secrets.generate();
  private final Map<String, Object> claims = new HashMap<>();

  @AutoClose private FakeProvider provider;
  private ECKey key;

  @BeforeEach
  void open() throws Exception {
    start();
    provider = new FakeProvider();
    key = new ECKeyGenerator(Curve.P_256).generate();
    provider.replies.put("/keys", new JWKSet(key).toJSONObject());
    cluster.signOn().set(provider.settings(), "hush", Author.cluster("test")).join();
    long now = System.currentTimeMillis() / 1_000;
    claims.putAll(Map.of("iss", provider.issuer(), "aud", "ringstream", "sub", "7"));
    claims.putAll(Map.of("iat", now, "exp", now + 3_600, "email", "Ann@x", "groups", "soc"));
    claims.put("nonce", new SignInAttempt(secret, URI.create("/")).nonce().getValue());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"invalid_grant", "invalid_request", "interaction_required", "invalid_client"})
  void anyRefusalOfItsRefreshTokenEndsASession(String error) throws Exception {
    signInWithARefreshToken();

    checkSessionsWith(refreshWith(signedBy(key)));
    checkSessionsWith(Map.of());
    assertThat(cluster.signOn().knownProviderTokens().values())
        .containsExactly(new ProviderToken("r2", true, false, true));

    checkSessionsWith(Map.of("error", error));
    assertThat(people()).isEmpty();
  }

  @Test
  void anyRefusalByUserInfoEndsASessionWithoutARefreshToken() throws Exception {
    offerUserInfo(Map.of("sub", "7", "groups", "soc"));
    assertThat(finishWith(signedBy(key)).status()).isEqualTo(200);

    offerUserInfo(Map.of("error", "invalid_request"));
    checkSessionsWith(Map.of());

    assertThat(people()).isEmpty();
  }

  @Test
  void aSessionLastsAnHourBeyondItsLastConfirmation() throws Exception {
    signInWithARefreshToken();
    for (int check = 0; check < 3; check++) {
      pass(59);
      checkSessionsWith(refreshWith(signedBy(key)));
    }

    pass(59);
    checkSessionsWith(Map.of());
    assertThat(people()).hasSize(1);
    pass(1);
    assertThat(people()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The subject of a refresh's ID token is not compared",
      withExceptions = KnownBug.class)
  void anIdTokenOfAnotherSubjectConfirmsNoSession() throws Exception {
    signInWithARefreshToken();
    pass(59);
    assertThat(people()).hasSize(1);

    claims.put("sub", "8");
    checkSessionsWith(refreshWith(signedBy(key)));
    pass(1);

    KnownBug.showsIn(() -> assertThat(people()).isEmpty());
  }

  @Test
  void aSessionEndsWithItsAccountAtAProviderThatOnlySignsIn() throws Exception {
    assertThat(finishWith(signedBy(key)).status()).isEqualTo(200);

    checkSessionsWith(Map.of("error", "invalid_grant"));
    pass(60);

    assertThat(people()).isEmpty();
  }

  @Test
  void aProviderThatNeverRepeatsTheGroupsConfirmsNoSession() throws Exception {
    provider.replies.put(FakeProvider.REFRESH, WITHOUT_ID_TOKEN);
    signInWithARefreshToken();

    pass(59);
    checkSessionsWith(WITHOUT_ID_TOKEN);
    assertThat(people()).hasSize(1);
    pass(1);
    assertThat(people()).isEmpty();
  }

  @Test
  void aSessionEndsWhenItsAccountLeavesTheGroup() throws Exception {
    signInWithARefreshToken();
    offerUserInfo(Map.of("sub", "7", "groups", List.of()));
    claims.put("groups", List.of("canteen", "soc"));
    checkSessionsWith(refreshWith(signedBy(key)));
    assertThat(people()).as("the ID token counts first, as at the sign-in").hasSize(1);

    claims.put("groups", "canteen");
    checkSessionsWith(refreshWith(signedBy(key)));

    assertThat(people()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSessionEndsWhenUserInfoNoLongerNamesItsGroup(boolean refreshes) throws Exception {
    offerUserInfo(Map.of("sub", "7", "groups", List.of("soc")));
    claims.remove("groups");
    if (refreshes) {
      signInWithARefreshToken();
    } else {
      assertThat(finishWith(signedBy(key)).status()).isEqualTo(200);
    }
    checkSessionsWith(refreshWith(signedBy(key)));
    assertThat(people()).hasSize(1);

    offerUserInfo(Map.of("sub", "7", "groups", List.of()));
    checkSessionsWith(refreshWith(signedBy(key)));

    assertThat(people()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void userInfoThatLackedTheGroupAtTheSignInEndsNoSession(boolean refreshes) throws Exception {
    provider.replies.put(FakeProvider.REFRESH, WITHOUT_ID_TOKEN);
    offerUserInfo(Map.of("sub", "7", "groups", List.of("/soc")));
    if (refreshes) {
      signInWithARefreshToken();
    } else {
      assertThat(finishWith(signedBy(key)).status()).isEqualTo(200);
    }
    claims.remove("groups");

    checkSessionsWith(refreshWith(signedBy(key)));
    checkSessionsWith(refreshWith(signedBy(key)));
    assertThat(people()).hasSize(1);

    claims.put("groups", "canteen");
    checkSessionsWith(refreshWith(signedBy(key)));
    assertThat(people()).as("only a refresh has an ID token").hasSize(refreshes ? 0 : 1);
  }

  @Test
  void aSignInThatNeedsNothingFromUserInfoStillComparesItsGroups() throws Exception {
    namePeopleBySubject();
    provider.replies.put(FakeProvider.REFRESH, WITHOUT_ID_TOKEN);
    offerUserInfo(Map.of("sub", "7", "groups", List.of("/soc")));
    signInWithARefreshToken();
    claims.remove("groups");

    checkSessionsWith(refreshWith(signedBy(key)));

    assertThat(people()).hasSize(1);
  }

  @Test
  void aSignInThatNeedsNothingFromUserInfoDoesNotWaitForIt() throws Exception {
    namePeopleBySubject();
    try (var silent = new FakeProvider()) {
      silent.gate = new CompletableFuture<>();
      provider.discovery.put("userinfo_endpoint", silent.issuer() + "/me");

      signInWithARefreshToken();
    }

    assertThat(people()).hasSize(1);
  }

  @Test
  void groupsThatCannotBeReadCostNeitherTheSessionNorItsNewToken() throws Exception {
    provider.replies.put(FakeProvider.REFRESH, WITHOUT_ID_TOKEN);
    signInWithARefreshToken();
    claims.remove("groups");
    offerUserInfo(Map.of("error", "insufficient_scope"));

    checkSessionsWith(refreshWith("no token"));
    assertThat(cluster.signOn().knownProviderTokens().values())
        .containsExactly(new ProviderToken("r2", true, false, false));

    checkSessionsWith(refreshWith(signedBy(key)));
    offerUserInfo(Map.of("sub", "7"));
    checkSessionsWith(refreshWith(signedBy(key)));
    assertThat(people()).hasSize(1);
  }

  @Test
  void aSessionEndsWithItsLastGroupAtAProviderThatOmitsAnEmptyClaim() throws Exception {
    signInWithARefreshToken();
    claims.remove("groups");

    checkSessionsWith(refreshWith(signedBy(key)));

    assertThat(people()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A spent refresh token is refused like a closed account's",
      withExceptions = KnownBug.class)
  void aLostReplyToARefreshEndsNoSession() throws Exception {
    signInWithARefreshToken();

    checkSessionsWith(Map.of());
    checkSessionsWith(Map.of("error", "invalid_grant"));

    KnownBug.showsIn(() -> assertThat(people()).hasSize(1));
  }

  @Test
  @ExpectedToFail(
      value = "A prompt for consent would lock people out at some providers",
      withExceptions = KnownBug.class)
  void offlineAccessIsAskedForAsAStrictProviderDemands() {
    ObjectNode fields = Json.MAPPER.valueToTree(provider.settings());
    fields.putArray("scopes").add("offline_access");
    var registration =
        new Registration(Json.MAPPER.convertValue(fields, SignOn.Settings.class), "");
    try (var connection = new ProviderConnection(null)) {
      var attempt = new SignInAttempt(secret, URI.create(provider.issuer()));

      String url = new OpenIdProvider(connection, registration).start(attempt, false).url();

      assertThat(url).contains("offline_access");
      KnownBug.showsIn(() -> assertThat(url).contains("prompt=consent"));
    }
  }

  @Test
  void oneMappedGroupAmongThousandsGivesItsRole() throws Exception {
    Stream<String> others = IntStream.range(0, 10_000).mapToObj(number -> "group-" + number);
    claims.put("groups", Stream.concat(others, Stream.of("soc")).toList());

    assertThat(finishWith(signedBy(key)).status()).isEqualTo(200);

    assertThat(people()).extracting(SignOn.Person::name).containsExactly("user:ann@x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          iss            | "another"    | 401 | issuer
          aud            | "another"    | 401 | audience
          nonce          | "another"    | 401 | nonce
          exp            | 1000         | 401 | Expired
          email          | null         | 403 | no claim "email"
          email          | "a/b"        | 403 | no slash
          email          | "a\\u202Eb"  | 403 | invisible
          email_verified | false        | 403 | not verified
          groups         | null         | 403 | no group in the claim "groups"
          groups         | ["SOC", "x"] | 403 | SOC, x
          """)
  void aWrongClaimIsRefusedWithItsCause(String claim, String json, int status, String cause)
      throws Exception {
    claims.put(claim, Json.MAPPER.readValue(json, Object.class));

    assertRefused(finishWith(signedBy(key)), status, cause);
  }

  @Test
  void onlyAKeyThatTheProviderPublishesNowCounts() throws Exception {
    ECKey next = new ECKeyGenerator(Curve.P_256).generate();
    assertRefused(finishWith(new PlainObject(new Payload(claims)).serialize()), 401, "not valid");
    assertRefused(finishWith(signedBy(next)), 401, "not valid");

    provider.replies.put("/keys", new JWKSet(next).toJSONObject());

    assertThat(finishWith(signedBy(next)).status()).isEqualTo(200);
  }

  @Test
  void groupsFromUserInfoCountOnlyForTheSameSubject() throws Exception {
    claims.remove("groups");
    provider.discovery.put("userinfo_endpoint", provider.issuer() + "/me");
    provider.replies.put("/me", Map.of("sub", "8", "groups", List.of("soc")));
    assertRefused(finishWith(signedBy(key)), 403, "no group");
    assertThat(cluster.forbidden).containsExactly("user:ann@x POST /sign-on/finish");

    provider.replies.put("/me", Map.of("sub", "7", "groups", List.of("soc")));

    assertThat(finishWith(signedBy(key)).status()).isEqualTo(200);
  }

  @Test
  void anAddressThatOnlyUserInfoCallsUnverifiedIsRefusedAndAudited() throws Exception {
    provider.discovery.put("userinfo_endpoint", provider.issuer() + "/me");
    provider.replies.put("/me", Map.of("sub", "7", "email_verified", false));

    assertRefused(finishWith(signedBy(key)), 403, "not verified");
    assertThat(cluster.forbidden).containsExactly("user:ann@x POST /sign-on/finish");
  }

  @Test
  void aProviderThatQuotesTheClientSecretIsNotQuoted() throws IOException {
    provider.replies.put("/token", Map.of("error", "invalid_client", "error_description", "hush"));

    Response reply = finish();

    assertRefused(reply, 401, "client id or secret");
    assertThat(reply.json().toString()).doesNotContain("hush");
  }

  @Test
  void aProviderThatHangsHoldsUpNoBatchAndNoQuestion() throws Exception {
    provider.gate = new CompletableFuture<>();
    for (int attempt = 0; attempt < 20; attempt++) {
      connect().send("POST /sign-on/start?redirect_uri=" + provider.issuer(), new byte[0]);
    }
    await("sign-ins wait for the provider", () -> provider.requests.get() > 0);

    assertThat(connect().call(POST, LINK).status()).isEqualTo(200);
    assertThat(connect().get("/v1/summary").status()).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "Nobody is known before signing in, so a flood shares the queue with everybody",
      withExceptions = KnownBug.class)
  void aFloodOfSignInsTakesNobodysPlace() throws Exception {
    String start = "POST /sign-on/start?redirect_uri=" + provider.issuer();
    cluster.gate = new CompletableFuture<>();
    var flood = new ArrayList<RawHttpClient>();
    for (int attempt = 0; attempt < 80; attempt++) {
      flood.add(connect().bearing(Secrets.generate()).send(start, new byte[0]));
    }
    await("a full queue", () -> flood.stream().anyMatch(SignInTest::hasReply));

    Response reply = connect().bearing(secret).call(start, "");
    cluster.gate.cancel(false);

    KnownBug.showsIn(() -> assertThat(reply.status()).isNotEqualTo(429));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          issuer          | "ISSUER/"                                         | must be spelled just so
          issuer          | "ISSUER/realm"                                    | status 404
          issuer          | "ISSUER?a=b"                                      | without a query
          client_id       | "another"                                         | needs the client secret
          provider_ca     | "no PEM"                                          | holds no certificate
          session_seconds | 604801                                            | from 1 to 604800
          groups          | []                                                | at least one
          groups          | [{"group":"a","role":"sensor"}]                   | must be viewer
          groups          | [{"group":"a","role":"admin","tag_prefix":"h-"}]  | only with the role hunter
          """)
  void badSettingsAreRefusedWithTheirCause(String field, String json, String cause)
      throws IOException {
    ObjectNode body = Json.MAPPER.valueToTree(provider.settings());
    body.set(field, Json.MAPPER.readTree(json.replace("ISSUER", provider.issuer())));

    assertRefused(connect().call("PUT /v1/sign-on", body.toString()), 422, cause);

    assertThat(cluster.signOn().knownRegistration().orElseThrow().settings())
        .isEqualTo(provider.settings());
  }

  @ParameterizedTest
  @CsvSource({
    "https://id.example/realm, true",
    "http://[::1]:8080, true",
    "http://id.example, false",
    "http://127.0.0.1.example, false",
    "javascript:void(0), false"
  })
  void onlyHttpsAndLoopbackAreFitForSecrets(URI url, boolean isSafe) {
    assertThat(ProviderConnection.isSafe(url)).isEqualTo(isSafe);
  }

  private void signInWithARefreshToken() throws Exception {
    provider.replies.put(
        "/token",
        Map.of(
            "id_token",
            signedBy(key),
            "access_token",
            "a",
            "token_type",
            "Bearer",
            "refresh_token",
            "r1"));
    assertThat(finish().status()).isEqualTo(200);
  }

  private static Map<String, String> refreshWith(String idToken) {
    return Map.of(
        "id_token", idToken, "access_token", "b", "token_type", "Bearer", "refresh_token", "r2");
  }

  private static boolean hasReply(RawHttpClient client) {
    try {
      return client.hasReplyWaiting();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void namePeopleBySubject() {
    SignOn.Settings usual = provider.settings();
    var bySubject =
        new SignOn.Settings(
            usual.issuer(),
            usual.clientId(),
            usual.groups(),
            usual.scopes(),
            "sub",
            usual.groupsClaim(),
            usual.sessionSeconds(),
            null);
    cluster.signOn().set(bySubject, "hush", Author.cluster("test")).join();
  }

  private void offerUserInfo(Map<String, Object> reply) {
    provider.discovery.put("userinfo_endpoint", provider.issuer() + "/me");
    provider.replies.put("/me", reply);
  }

  private void pass(int minutes) {
    ((FakeSignOn) cluster.signOn()).pass(Duration.ofMinutes(minutes));
  }

  private void checkSessionsWith(Map<String, String> reply) {
    provider.replies.put(FakeProvider.REFRESH, reply);
    try (var checker = new SessionChecker(cluster.signOn())) {
      checker.tick(0);
      checker.tick(SessionChecker.MAX_PERIOD_MILLIS);
    }
  }

  private void assertRefused(Response reply, int status, String cause) {
    assertThat(reply.json().path("detail").asText()).contains(cause);
    assertThat(reply.status()).isEqualTo(status);
    assertThat(people()).isEmpty();
  }

  private List<SignOn.Person> people() {
    return cluster.signOn().people().join().people();
  }

  private String signedBy(ECKey signer) throws JOSEException {
    var token = new JWSObject(new JWSHeader(JWSAlgorithm.ES256), new Payload(claims));
    token.sign(new ECDSASigner(signer));
    return token.serialize();
  }

  private Response finishWith(String idToken) throws IOException {
    provider.replies.put(
        "/token", Map.of("id_token", idToken, "access_token", "a", "token_type", "Bearer"));
    return finish();
  }

  private Response finish() throws IOException {
    String request = "POST /sign-on/finish?code=c&redirect_uri=" + provider.issuer();
    return connect().bearing(secret).call(request, "");
  }
}
