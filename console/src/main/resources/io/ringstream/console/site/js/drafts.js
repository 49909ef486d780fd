// Keeps what has been typed into a page's form, until it is sent or the tab is closed.
import { here } from "./address.js";

/**
 * Puts the page's draft back into `form`, unless a link has just filled the form in. A reload or
 * Back returns to the history entry in which the draft was typed, and a link makes a new entry.
 * @param {HTMLFormElement} form
 */
export function keepDraft(form) {
  const { view, terms } = here();
  const key = `ringstream.draft.${view}`;
  const given = Object.entries(terms).filter(([name]) => form.elements.namedItem(name));
  const origin = history.state?.draft ?? String(crypto.getRandomValues(new BigUint64Array(1)));
  /** @type {{origin: string, fields: [string, string][]} | null} */
  const draft = JSON.parse(sessionStorage.getItem(key) ?? "null");
  if (draft && (given.length === 0 || draft.origin === origin)) {
    const values = new Map(draft.fields);
    for (const field of /** @type {HTMLInputElement[]} */ ([...form.elements])) {
      const value = values.get(field.name);
      if (field.type === "radio") field.checked ||= field.value === value;
      else if (value !== undefined) field.value = value;
    }
  }
  form.addEventListener("sent", () => sessionStorage.removeItem(key));
  form.addEventListener("input", () => {
    if (!history.state) history.replaceState({ draft: origin }, "");
    try {
      sessionStorage.setItem(key, JSON.stringify({ origin, fields: [...new FormData(form)] }));
    } catch {
      sessionStorage.removeItem(key); // It is too large, and an older draft must not stand for it.
    }
  });
}

/** @param {Element} part any element of the form whose draft has been sent */
export function dropDraft(part) {
  part.dispatchEvent(new Event("sent", { bubbles: true }));
}
