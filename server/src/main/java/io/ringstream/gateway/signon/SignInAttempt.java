package io.ringstream.gateway.signon;

import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.Nonce;
import io.ringstream.api.Secrets;
import java.net.URI;

/**
 * One attempt to sign in. Its state, nonce and PKCE verifier all follow from the secret that the
 * client has made. So no node remembers an attempt, any node can finish it, and the provider's code
 * is worthless without the secret.
 */
record SignInAttempt(String secret, URI redirect) {
  State state() {
    return new State(Secrets.sha256("state " + secret));
  }

  Nonce nonce() {
    return new Nonce(Secrets.sha256("nonce " + secret));
  }

  CodeVerifier verifier() {
    return new CodeVerifier(Secrets.sha256("verifier " + secret));
  }

  /** The secret stays out of logs. */
  @Override
  public String toString() {
    return "a sign-in at " + redirect;
  }
}
