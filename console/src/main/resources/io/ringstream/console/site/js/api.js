// Requests to the node that served this page. Every failure is thrown as a Refusal.
import { askForToken, token } from "./token.js";

/** A node answers or refuses within five seconds. */
const PATIENCE_MILLIS = 8000;

export class Refusal extends Error {
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

/** The newest watermark answered so far. Another token may be another cluster's, so it starts over. */
let newest = { token: null, watermark: 0 };

/** A question about the graph. Its answer is never older than one that this tab has had. */
export async function ask(question, terms = {}) {
  const answer = await request("GET", () => {
    if (newest.token !== token()) newest = { token: token(), watermark: 0 };
    return `${question}?${new URLSearchParams({ min_watermark: newest.watermark, ...terms })}`;
  });
  newest.watermark = Math.max(newest.watermark, answer.watermark);
  return { ...answer, received: new Date().toISOString() };
}

export function call(method, path, body) {
  return request(method, () => path, body);
}

/** Runs `step` again and again, never twice at once, until `signal` ends it. Hidden tabs rest. */
export async function poll(millis, signal, step) {
  while (!signal.aborted) {
    if (!document.hidden) await step();
    await new Promise((resolve) => setTimeout(resolve, millis));
  }
}

async function request(method, path, body) {
  for (;;) {
    const used = token();
    const { status, json } = await exchange(method, path(), body, used);
    if (status < 300) return json;
    if (status !== 401) throw new Refusal(json);
    if (used === token())
      await askForToken(used ? "The cluster does not know the token that this tab has." : "");
  }
}

async function exchange(method, path, body, bearer) {
  try {
    const reply = await fetch(`v1/${path}`, {
      method,
      headers: {
        ...(bearer && { authorization: `Bearer ${bearer}` }),
        ...(body && { "content-type": "application/json" }),
      },
      body: body && JSON.stringify(body),
      cache: "no-store",
      signal: AbortSignal.timeout(PATIENCE_MILLIS),
    });
    return { status: reply.status, json: await reply.json() };
  } catch {
    throw new Refusal({ code: "no_reply", detail: `No reply came from ${location.host}.` });
  }
}
