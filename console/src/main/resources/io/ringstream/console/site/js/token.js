// The secret that requests show: this tab's own token, or else the session of single sign-on.
// Neither stays in an address that may be shared.
import { endSession, isOffered, resumeSignIn, SESSION, session, startSignIn } from "./sign-on.js";
import { disarm } from "./text.js";

const KEY = "ringstream.token";
const UNCONFIRMED = "ringstream.unconfirmed-sign-out";
const dialog = document.getElementById("sign-in");
let asking = null;
let redeeming = Promise.resolve();

/** What went wrong before the dialog opened. */
let notice = sessionStorage.getItem(UNCONFIRMED) ?? "";
sessionStorage.removeItem(UNCONFIRMED);

// Another tab has signed in or out.
addEventListener("storage", ({ key }) => {
  if (key !== SESSION || sessionStorage.getItem(KEY)) return;
  if (session()) dialog.close();
  else startOver("");
});

export function token() {
  return sessionStorage.getItem(KEY) ?? session();
}

/** Resolves once the ticket or the provider's code in the address, if any, has been exchanged. */
export function signedIn() {
  return redeeming;
}

export function takeTokenFromAddress() {
  const resumed = resumeSignIn();
  if (resumed) {
    redeeming = resumed.then(
      () => sessionStorage.removeItem(KEY),
      (failure) => void askForToken(failure.message),
    );
  }
  const [, ticket] = location.hash.match(/^#ticket=([0-9a-f]+)$/) ?? [];
  if (ticket) {
    history.replaceState(null, "", "#/look");
    redeeming = redeem(ticket);
  }
  const given =
    location.hash.startsWith("#token=") && new URLSearchParams(location.hash).get("#token");
  if (given && /^[!-~]+$/.test(given)) {
    sessionStorage.setItem(KEY, given);
    history.replaceState(null, "", "#/look");
    dialog.close();
  }
}

async function redeem(ticket) {
  const { token } = await fetch(`tickets/${ticket}`, { method: "DELETE" })
    .then((reply) => reply.json())
    .catch(() => ({}));
  notice = token ? "" : "That address has been used already, or is too old.";
  if (token) {
    sessionStorage.setItem(KEY, token);
    dialog.close();
  }
}

/** Resolves once the dialog has closed. All who ask meanwhile share it. */
export function askForToken(reason) {
  asking ??= new Promise((resolve) => {
    const form = dialog.querySelector("form");
    explain(reason || notice);
    form.onsubmit = () => sessionStorage.setItem(KEY, form.elements.token.value.trim());
    dialog.onclose = () => {
      form.reset();
      asking = null;
      resolve();
    };
    dialog.showModal();
    offerSignOn();
  });
  return asking;
}

/**
 * What to tell the user about a 401.
 * @param {{detail: string, expired_at?: string}} problem
 * @returns {string}
 */
export function whyRefused(problem) {
  if (problem.expired_at) return problem.detail;
  if (sessionStorage.getItem(KEY)) return "The cluster does not know the token that this tab has.";
  return session() ? "Your session has ended." : "";
}

/** @returns {Promise<void>} */
export async function signOut() {
  const hasEnded = await endSession();
  startOver(hasEnded ? "" : "This browser is signed out, but the cluster could not be told.");
}

/**
 * Leaves nothing of the last user's work in the tab.
 * @param {string} message
 */
function startOver(message) {
  sessionStorage.clear();
  sessionStorage.setItem(UNCONFIRMED, message);
  location.replace(location.origin + location.pathname);
}

/** @param {string} reason */
function explain(reason) {
  document.getElementById("sign-in-reason").textContent = disarm(reason);
}

async function offerSignOn() {
  const offered = await isOffered();
  const part = document.getElementById("sign-on");
  const button = part.querySelector("button");
  part.hidden = !offered;
  document.getElementById("use-token").classList.toggle("primary", !offered);
  document.getElementById("sign-in-title").textContent = offered
    ? "Sign in"
    : "This cluster needs a token";
  button.onclick = () => startSignIn().catch((failure) => explain(failure.message));
  if (offered && !dialog.querySelector("input").value) button.focus();
}
