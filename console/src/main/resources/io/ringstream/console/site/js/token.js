// The bearer token. It lives in this tab only, and never stays in an address that may be shared.
import { disarm } from "./text.js";

const KEY = "ringstream.token";
const dialog = document.getElementById("sign-in");
let asking = null;
let redeeming = Promise.resolve();
let hadSpentTicket = false;

export function token() {
  return sessionStorage.getItem(KEY);
}

/** Resolves once the ticket in the address, if there was one, has been exchanged for its token. */
export function signedIn() {
  return redeeming;
}

export function takeTokenFromAddress() {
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
  hadSpentTicket = !token;
  if (token) {
    sessionStorage.setItem(KEY, token);
    dialog.close();
  }
}

/** Resolves once the dialog has closed. All who ask meanwhile share it. */
export function askForToken(reason) {
  asking ??= new Promise((resolve) => {
    const form = dialog.querySelector("form");
    document.getElementById("sign-in-reason").textContent = disarm(
      reason || (hadSpentTicket ? "That address has been used already, or is too old." : ""),
    );
    form.onsubmit = () => sessionStorage.setItem(KEY, form.elements.token.value.trim());
    dialog.onclose = () => {
      form.reset();
      asking = null;
      resolve();
    };
    dialog.showModal();
  });
  return asking;
}
