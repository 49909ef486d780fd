// Single sign-on. The tab makes a secret and visits the provider, and a node then makes that secret
// stand for the person. All tabs of the browser share it, so a link opens signed in.

export const SESSION = "ringstream.session";
const ATTEMPT = "ringstream.sign-in";

/** Set after a sign-out or a refusal, so that the provider does not wave the same person through. */
const REAUTHENTICATE = "ringstream.reauthenticate";

const TIMEOUT_MILLIS = 8000;
const RETRY_MILLIS = 1000;

/** A code lasts about a minute, and is worth waiting out the loss of a node for. */
const TRIES_TO_FINISH = 15;
const USUAL_TRIES = 3;

/** @returns {string | null} the secret of the person who has signed in */
export function session() {
  return localStorage.getItem(SESSION);
}

/** @returns {Promise<boolean>} */
export function isOffered() {
  return fetch("sign-on", { cache: "no-store" })
    .then((reply) => reply.json())
    .then((offer) => offer.enabled === true)
    .catch(() => false);
}

/**
 * Leaves for the provider, or throws an Error that says why not.
 * @returns {Promise<void>}
 */
export async function startSignIn() {
  const bytes = [...crypto.getRandomValues(new Uint8Array(32))];
  const secret = `rs_${bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
  const query = new URLSearchParams({
    redirect_uri: thisPage(),
    reauthenticate: localStorage.getItem(REAUTHENTICATE) ?? "false",
  });
  const { url, state } = await post(`sign-on/start?${query}`, secret, USUAL_TRIES);
  sessionStorage.setItem(ATTEMPT, JSON.stringify({ secret, state, view: location.hash }));
  location.assign(url);
}

/**
 * If the provider has just sent the browser back, returns to the view that it left.
 * @returns {Promise<void> | null} settles once the person is signed in or refused
 */
export function resumeSignIn() {
  const reply = new URLSearchParams(location.search);
  if (!reply.has("state")) return null;
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT) ?? "{}");
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", thisPage() + (attempt.view ?? ""));
  return attempt.state === reply.get("state")
    ? finish(attempt.secret, reply)
    : Promise.reject(new Error("That sign-in did not begin in this tab. Sign in again."));
}

/**
 * Ends the session on the cluster, and forgets it here in any case.
 * @returns {Promise<boolean>} whether the cluster has confirmed the end
 */
export async function endSession() {
  const secret = session();
  if (!secret) return true;
  const hasEnded = await post("v1/sign-out", secret, USUAL_TRIES).then(
    () => true,
    (failure) => failure.cause === 401,
  );
  localStorage.setItem(REAUTHENTICATE, "true");
  localStorage.removeItem(SESSION);
  return hasEnded;
}

/**
 * @param {string} secret
 * @param {URLSearchParams} reply
 * @returns {Promise<void>}
 */
async function finish(secret, reply) {
  localStorage.setItem(REAUTHENTICATE, "true");
  const code = reply.get("code");
  if (!code) {
    const words = reply.get("error_description") ?? "";
    throw new Error(`The provider refused the sign-in (${reply.get("error")}). ${words}`);
  }
  const query = new URLSearchParams({ redirect_uri: thisPage(), code });
  await post(`sign-on/finish?${query}`, secret, TRIES_TO_FINISH);
  localStorage.removeItem(REAUTHENTICATE);
  localStorage.setItem(SESSION, secret);
}

/** @returns {string} */
function thisPage() {
  return location.origin + location.pathname;
}

/**
 * Throws an Error with the node's words, and with the status as its cause.
 * @param {string} path
 * @param {string} secret
 * @param {number} tries
 * @returns {Promise<Record<string, string>>}
 */
async function post(path, secret, tries) {
  for (let isRetry = false; ; isRetry = true) {
    const reply = await fetch(path, {
      method: "POST",
      headers: { authorization: `Bearer ${secret}` },
      body: "{}",
      signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    }).catch(() => null);
    const json = await reply?.json().catch(() => null);
    if (reply?.ok && json) return json;
    const mayPass = !reply || !json || reply.status === 429 || reply.status >= 500;
    // An earlier try may have spent the provider's code, and still be on its way to a session.
    const isOvertaken = isRetry && reply?.status === 401;
    if (!(mayPass || isOvertaken) || --tries === 0) {
      const why = json?.detail ?? `No reply came from ${location.host}.`;
      throw new Error(why, { cause: reply?.status });
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_MILLIS));
  }
}
