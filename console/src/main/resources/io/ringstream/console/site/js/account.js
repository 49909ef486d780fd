// Shows in the masthead who is signed in, and offers to sign out.
import { call } from "./api.js";
import { el } from "./dom.js";
import { adoptRole } from "./permissions.js";
import { disarm } from "./text.js";
import { signOut, token } from "./token.js";

/** @typedef {import("./permissions.js").Identity} Identity */

/**
 * Asks now, and again at a heartbeat if that failed or the tab has another token.
 * @param {EventTarget} heartbeat
 * @returns {void}
 */
export function followAccount(heartbeat) {
  /** @type {string | null | undefined} */
  let askedWith;
  const read = async () => {
    const used = token();
    if (used === askedWith) return;
    askedWith = used;
    /** @type {Identity | null} */
    const identity = await call("GET", "whoami", undefined, 1).catch(() => null);
    if (!identity) askedWith = undefined;
    else if (used === askedWith) {
      show(identity);
      adoptRole(identity);
    }
  };
  heartbeat.addEventListener("status", read);
  read();
}

/**
 * @param {Identity} identity
 * @returns {void}
 */
function show({ name, kind, role, expires_at }) {
  const who = disarm(kind === "person" ? name.slice(name.indexOf(":") + 1) : `Token ${name}`);
  const until = expires_at ? `, until ${expires_at.slice(0, 16).replace("T", " ")}Z` : "";
  const leave = el("button", { id: "sign-out", class: "quiet", type: "button" }, "Sign out");
  leave.onclick = signOut;
  document
    .getElementById("account")
    ?.replaceChildren(
      el("span", { class: "who", title: who + until }, who),
      el("span", { class: "role" }, role),
      leave,
    );
}
