// What a form says about a hold, a watch or a job, which is replaced once it is no longer true.
import { el } from "./dom.js";

/** @type {WeakMap<Element, (list: any) => string | false>} */
const corrections = new WeakMap();

/**
 * @param {(list: any) => string | false} correction gets the page's live list, and gives what to
 *   say instead, or false while the statement is true
 * @param {...unknown} content
 * @returns {Element}
 */
export function statement(correction, ...content) {
  const element = el("div.preview", {}, content);
  corrections.set(element, correction);
  return element;
}

/**
 * Reads the live list, and corrects the form's statements by it. A statement that is made during
 * the read may be newer than the list, so it waits for the next one.
 *
 * @template List
 * @param {Element | null} form
 * @param {() => Promise<List>} read
 * @returns {Promise<List>}
 */
export async function readAndCorrect(form, read) {
  const elements = [...(form?.querySelectorAll(".preview") ?? [])];
  const list = await read();
  for (const element of elements) {
    const correction = corrections.get(element)?.(list);
    if (correction) element.replaceWith(el("p.warning", {}, correction));
  }
  return list;
}
