// Requests to the node that served this page. Every failure is thrown as a Refusal.
import { askForToken, signedIn, token } from "./token.js";

/** A node answers or refuses within five seconds. */
const TIMEOUT_MILLIS = 8000;

/** A node gives a body a minute to arrive. */
const UPLOAD_MILLIS = 70_000;

/** These refusals usually pass within a moment, and every request may safely be sent again. */
const PASSING = ["unavailable", "backpressure"];
const USUAL_TRIES = 3;
const RETRY_MILLIS = 1000;

export class Refusal extends Error {
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

/** The newest watermark answered so far. Another token may be another cluster's, so it starts over. */
let newest = { token: null, watermark: 0 };

function see(watermark) {
  if (newest.token !== token()) newest = { token: token(), watermark: 0 };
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

export function call(method, path, body, tries = USUAL_TRIES) {
  return request(method, () => path, body, tries);
}

/** Saves a file as one batch. It has a producer of its own, so that a retry counts once. */
export function upload(file, format) {
  // The producer is also the sensor of links that name none, so it begins with the file's name.
  const [unique] = crypto.getRandomValues(new BigUint64Array(1));
  const producer = `${file.name.replace(/[^!-~]/g, "_").slice(0, 100)}~${unique.toString(36)}`;
  const headers = { "ringstream-producer": producer, "ringstream-sequence": 0 };
  return request("POST", () => `links?format=${format}`, new Upload(file, headers), USUAL_TRIES);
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

async function request(method, path, body, tries) {
  await signedIn();
  for (;;) {
    const used = token();
    const { status, json } = await exchange(method, path(), body, used);
    if (status < 300) {
      // The status is polled unasked, and says how far the ring is behind. It is no answer.
      if (used === token() && !("whole" in json)) see(json.watermark ?? 0);
      return json;
    }
    if (status === 401) {
      const reason = used ? "The cluster does not know the token that this tab has." : "";
      if (used === token()) await askForToken(reason);
    } else if (PASSING.includes(json.code) && --tries > 0) {
      await pause(RETRY_MILLIS);
    } else {
      throw new Refusal(json);
    }
  }
}

async function exchange(method, path, body, bearer) {
  const isUpload = body instanceof Upload;
  try {
    const reply = await fetch(`v1/${path}`, {
      method,
      headers: {
        ...(bearer && { authorization: `Bearer ${bearer}` }),
        ...(isUpload ? body.headers : body && { "content-type": "application/json" }),
      },
      body: isUpload ? body.file : body && JSON.stringify(body),
      cache: "no-store",
      signal: AbortSignal.timeout(isUpload ? UPLOAD_MILLIS : TIMEOUT_MILLIS),
    });
    return { status: reply.status, json: await reply.json() };
  } catch {
    throw new Refusal({ code: "no_reply", detail: `No reply came from ${location.host}.` });
  }
}
