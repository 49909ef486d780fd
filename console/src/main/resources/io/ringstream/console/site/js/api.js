// Requests to the node that served this page. Every failure is thrown as a Refusal.
import { askForToken, signedIn, token, whyRefused } from "./token.js";

/** A node answers or refuses within five seconds. */
const TIMEOUT_MILLIS = 8000;

/** A node gives a body a minute to arrive. */
const UPLOAD_MILLIS = 70_000;

/** These refusals usually pass within a moment, and every request may safely be sent again. */
const PASSING = ["unavailable", "backpressure"];
const USUAL_TRIES = 3;
const RETRY_MILLIS = 1000;

export class Refusal extends Error {
  /** `afterDoubt`: an earlier try of the same change may have had its effect. */
  constructor(problem, afterDoubt = false) {
    super(problem.detail);
    this.problem = problem;
    this.afterDoubt = afterDoubt;
  }
}

/** These are posted, but change nothing. */
const POSTED_QUESTION = /^(lookup|dry-runs)\b/;

/** The changes that have had a try with an unknown outcome, and no success since. */
const inDoubt = new Set();

/** The newest watermark and mark so far. Another token may be another cluster's, so they start over. */
let newest = { token: null, watermark: 0, mark: "0" };

function see(watermark) {
  if (newest.token !== token()) newest = { token: token(), watermark: 0, mark: "0" };
  return (newest.watermark = Math.max(newest.watermark, watermark));
}

/** A question about the graph. Its answer is never older than one that this tab has had. */
export async function ask(question, terms = {}, tries = USUAL_TRIES, body = undefined) {
  const path = () => `${question}?${new URLSearchParams({ min_watermark: see(0), ...terms })}`;
  const asked = new Date().toISOString();
  const answer = await request(body ? "POST" : "GET", path, body, tries);
  return { ...answer, asked };
}

export function lookup(entities, terms) {
  return ask("lookup", terms, USUAL_TRIES, { entities });
}

/** For everything but a PUT or a DELETE, which need `readRevision`. */
export function call(method, path, body, tries = USUAL_TRIES) {
  return request(method, () => path, body, tries);
}

/**
 * Read this before the subject that the user is shown. `change` then gives a function that sends
 * the same request however often it is called, so that no try can undo a newer change.
 *
 * @param {string} path
 * @returns {Promise<{change: (method: "PUT" | "DELETE", body?: object, query?: string) => () => Promise<any>}>}
 */
export async function readRevision(path) {
  const { etag } = await call("GET", `${path}?revision_only=true`);
  return {
    change(method, body, query = "") {
      const key = crypto.getRandomValues(new BigUint64Array(2)).join("-");
      const condition = { "if-match": etag, "idempotency-key": key };
      return () =>
        request(method, () => path + query, body, USUAL_TRIES, `${method} ${path}`, condition);
    },
  };
}

/**
 * Saves a file as one batch. It has a producer of its own until it is saved, so that it counts once
 * however often it is tried or dropped, and even if the page is loaded again.
 */
export async function upload(file, terms) {
  const query = new URLSearchParams(terms);
  const key = `upload ${query} ${file.size} ${file.lastModified} ${file.name}`;
  // The producer is also the sensor of links that name none, so it begins with the file's name.
  const [unique] = crypto.getRandomValues(new BigUint64Array(1));
  const producer =
    sessionStorage.getItem(key) ??
    `${file.name.replace(/[^!-~]/g, "_").slice(0, 100)}~${unique.toString(36)}`;
  sessionStorage.setItem(key, producer);
  const headers = { "ringstream-producer": producer, "ringstream-sequence": 0 };
  const body = new Upload(file, headers);
  const receipt = await request("POST", () => `links?${query}`, body, USUAL_TRIES, key);
  sessionStorage.removeItem(key);
  return receipt;
}

class Upload {
  constructor(file, headers) {
    Object.assign(this, { file, headers });
  }
}

/** Runs `step` again and again, never twice at once, until `signal` ends it. Hidden tabs rest. */
export async function poll(millis, signal, step) {
  while (!signal.aborted) {
    if (!document.hidden) await step();
    await pause(millis);
  }
}

function pause(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}

/** `change` is the same for all tries of one change, including those that a user asks for. */
async function request(method, path, body, tries, change = `${method} ${path()}`, condition) {
  await signedIn();
  const isChange = method !== "GET" && !POSTED_QUESTION.test(path());
  for (;;) {
    const used = token();
    const { status, json } = await exchange(method, path(), body, used, condition);
    if (isChange && (!status || status >= 500)) inDoubt.add(change);
    if (status < 300) {
      inDoubt.delete(change);
      // The status is polled unasked, and says how far the ring is behind. It is no answer.
      if (used === token() && !("whole" in json)) see(json.watermark ?? 0);
      return json;
    }
    if (status === 401) {
      if (used === token()) await askForToken(whyRefused(json));
    } else if (PASSING.includes(json.code) && --tries > 0) {
      await pause(RETRY_MILLIS);
    } else {
      throw new Refusal(json, inDoubt.has(change));
    }
  }
}

async function exchange(method, path, body, bearer, condition) {
  const isUpload = body instanceof Upload;
  see(0);
  const seen = newest;
  try {
    const reply = await fetch(`v1/${path}`, {
      method,
      headers: {
        "ringstream-seen": seen.mark,
        ...(bearer && { authorization: `Bearer ${bearer}` }),
        ...(condition && { ...condition, "ringstream-sent": String(Date.now()) }),
        ...(isUpload ? body.headers : body && { "content-type": "application/json" }),
      },
      body: isUpload ? body.file : body && JSON.stringify(body),
      cache: "no-store",
      signal: AbortSignal.timeout(isUpload ? UPLOAD_MILLIS : TIMEOUT_MILLIS),
    });
    const mark = reply.headers.get("ringstream-seen") ?? "";
    if (mark > seen.mark) seen.mark = mark;
    return { status: reply.status, json: await reply.json() };
  } catch {
    return { json: { code: "no_reply", detail: `No reply came from ${location.host}.` } };
  }
}
