// Shows on the Watches tab how many alerts have come since this browser last showed the newest.
import { call, poll } from "../api.js";
import { patch } from "../dom.js";
import { badge } from "../parts.js";
import { number } from "../text.js";

const PERIOD_MILLIS = 2000;
const KEY = "ringstream.last-alert";

export function markSeen(newest) {
  localStorage.setItem(KEY, newest);
  show(newest);
}

export function startCountingAlerts() {
  poll(PERIOD_MILLIS, new AbortController().signal, () =>
    call("GET", `alerts?after=${Number.MAX_SAFE_INTEGER}`, undefined, 1).then(
      (page) => show(page.newest),
      () => {},
    ),
  );
}

function show(newest) {
  // A lower number than was seen means that another cluster has this address now.
  if (newest < Number(localStorage.getItem(KEY))) localStorage.removeItem(KEY);
  const unseen = newest - Number(localStorage.getItem(KEY));
  patch(
    document.getElementById("unseen"),
    unseen > 0 && badge("bad", number(unseen), "New alerts"),
  );
}
