package io.ringstream.control;

import io.ringstream.api.Token;
import io.ringstream.plan.Keyring;

/** Changes the plan's tokens. */
final class TokenSteward {
  private TokenSteward() {}

  static void set(Draft draft, Token wanted) {
    revise(draft, draft.plan().keyring().with(wanted));
  }

  static void limit(Draft draft, ControlMessages.LimitToken request) {
    Keyring next = draft.plan().keyring().withLimits(request.name(), request.limits());
    if (!next.equals(draft.plan().keyring())) {
      draft.reviseIfItFits(draft.plan().withKeyring(next));
    }
  }

  static void offer(Draft draft, Token first) {
    revise(draft, draft.plan().keyring().withConfigured(first));
  }

  static void revoke(Draft draft, ControlMessages.RevokeToken request) {
    revise(draft, draft.plan().keyring().without(request.name()));
  }

  private static void revise(Draft draft, Keyring next) {
    if (!next.equals(draft.plan().keyring())) {
      draft.revise(draft.plan().withKeyring(next));
    }
  }
}
