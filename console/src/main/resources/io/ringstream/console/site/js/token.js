// The bearer token. It lives in this tab only, and never stays in an address that may be shared.
import { disarm } from "./text.js";

const KEY = "ringstream.token";
const dialog = document.getElementById("sign-in");
let asking = null;

export function token() {
  return sessionStorage.getItem(KEY);
}

export function takeTokenFromAddress() {
  const given =
    location.hash.startsWith("#token=") && new URLSearchParams(location.hash).get("#token");
  if (given && /^[!-~]+$/.test(given)) {
    sessionStorage.setItem(KEY, given);
    history.replaceState(null, "", "#/look");
    dialog.close();
  }
}

/** Resolves once the dialog has closed. All who ask meanwhile share it. */
export function askForToken(reason) {
  asking ??= new Promise((resolve) => {
    const form = dialog.querySelector("form");
    document.getElementById("sign-in-reason").textContent = disarm(reason);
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
