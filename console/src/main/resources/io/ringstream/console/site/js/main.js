// Shows the view that the address names. A view gets a signal that ends when it is left.
import { address, here } from "./address.js";
import { ignoreSecondClick } from "./changes.js";
import { fill } from "./dom.js";
import { holdsView } from "./holds/view.js";
import { onKey } from "./keys.js";
import { lookView } from "./look/view.js";
import { startMasthead } from "./masthead.js";
import { mergesView } from "./merges/view.js";
import { ordersView } from "./orders/view.js";
import { ringView } from "./ring/view.js";
import { disarm } from "./text.js";
import { takeTokenFromAddress } from "./token.js";
import { startCountingAlerts } from "./watches/unseen.js";
import { watchesView } from "./watches/view.js";

const VIEWS = new Map([
  ["look", lookView],
  ["orders", ordersView],
  ["ring", ringView],
  ["watches", watchesView],
  ["holds", holdsView],
  ["merges", mergesView],
]);
const THEME = "ringstream.theme";
const main = document.querySelector("main");
let showing = new AbortController();

function show() {
  takeTokenFromAddress();
  if (!VIEWS.has(here().view)) history.replaceState(null, "", address("look"));
  const { view, terms } = here();
  showing.abort();
  showing = new AbortController();

  document.querySelector("nav [aria-current]")?.removeAttribute("aria-current");
  const tab = document.querySelector(`[data-view=${view}]`);
  tab.setAttribute("aria-current", "page");
  // An investigation is still there after a look at the orders or the ring.
  if (view === "look") tab.href = location.hash;
  if (view === "merges") tab.href = address(view, { view: terms.view, growth: terms.growth });
  document.title = `${disarm((view === "look" && terms.a) || tab.firstChild.textContent)} · Ringstream`;

  // A change of the filter asks again, and whoever is typing there keeps the focus.
  const field = main.querySelector(".filter input:focus")?.name;
  fill(main, VIEWS.get(view)(terms, showing.signal));
  (main.querySelector(`.filter [name=${field}]`) ?? main).focus({ preventScroll: true });
  scrollTo(0, 0);
}

function setTheme(theme) {
  document.documentElement.dataset.theme = theme;
  dispatchEvent(new Event("themechange"));
}

const prefersDark = matchMedia("(prefers-color-scheme: dark)");
prefersDark.onchange = () =>
  setTheme(localStorage.getItem(THEME) ?? (prefersDark.matches ? "dark" : "light"));
prefersDark.onchange();

document.getElementById("theme").onclick = () => {
  localStorage.setItem(THEME, document.documentElement.dataset.theme === "dark" ? "light" : "dark");
  setTheme(localStorage.getItem(THEME));
};
document.getElementById("show-keys").onclick = () => document.getElementById("keys").showModal();
addEventListener("click", ignoreSecondClick, { capture: true });
addEventListener("keydown", onKey);
addEventListener("hashchange", show);
addEventListener("rolechange", show);

show();
startMasthead();
startCountingAlerts();
