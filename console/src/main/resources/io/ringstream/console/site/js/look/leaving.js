// Acts when the user leaves a field, without taking away the button that is being clicked.

/** The focus moves right after `mousedown`, before any timer. */
let isPressing = false;
addEventListener(
  "mousedown",
  ({ button, target }) => {
    // An open list of options swallows the release of the button.
    isPressing = button === 0 && !(target instanceof HTMLSelectElement);
    setTimeout(() => (isPressing = false));
  },
  { capture: true },
);

/**
 * Call this on `blur`. If a click has caused that, `act` runs just before the click's own listeners.
 * @param {() => void} act
 */
export function afterLeaving(act) {
  if (!isPressing) return void setTimeout(act);
  const waiting = new AbortController();
  const once = () => {
    if (!waiting.signal.aborted) act();
    waiting.abort();
  };
  const options = { capture: true, signal: waiting.signal };
  addEventListener("click", once, options);
  addEventListener("dragend", once, options);
  addEventListener("mouseup", () => setTimeout(once), options);
}
