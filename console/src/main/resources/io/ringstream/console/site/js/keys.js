// Shortcuts. Everything can also be reached with Tab.
import { go } from "./address.js";

const click = (selector) => () => document.querySelector(selector)?.click();

const SHORTCUTS = {
  "/": focusQuestion,
  1: click("[data-view=look]"),
  2: click("[data-view=orders]"),
  3: click("[data-view=ring]"),
  4: click("[data-view=watches]"),
  5: click("[data-view=holds]"),
  6: click("[data-view=merges]"),
  r: () => go(location.hash),
  "[": click("#previous-page"),
  "]": click("#next-page"),
  d: () => document.querySelector(".canvas")?.focus(),
  h: click("#hide"),
  p: click("#pin"),
  x: click("#exclude"),
  u: click("#undo"),
  t: click("#theme"),
  "?": click("#show-keys"),
};

export function onKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || document.querySelector("dialog[open]"))
    return;
  if (event.target.matches("textarea, select, input:not([type=checkbox], [type=radio])")) {
    if (event.key === "Escape") document.querySelector("main").focus({ preventScroll: true });
  } else if (event.key in SHORTCUTS) {
    event.preventDefault();
    SHORTCUTS[event.key]();
  } else if (["ArrowUp", "ArrowDown"].includes(event.key) && event.target.closest("td")) {
    event.preventDefault();
    moveInTable(event.target, event.key === "ArrowUp" ? -1 : 1);
  }
}

function focusQuestion() {
  const focus = () => document.querySelector(".question input").select();
  if (document.querySelector(".question")) return focus();
  addEventListener("hashchange", focus, { once: true });
  SHORTCUTS[1]();
}

function moveInTable(from, step) {
  const cell = from.closest("td");
  const rows = cell.closest("tbody").rows;
  for (let row = cell.parentNode.sectionRowIndex + step; rows[row]; row += step) {
    const target = rows[row].cells[cell.cellIndex].querySelector("a, button");
    if (target) return target.focus();
  }
}
