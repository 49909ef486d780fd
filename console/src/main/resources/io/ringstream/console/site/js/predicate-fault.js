// Shows where the cluster has refused a predicate.
import { el } from "./dom.js";

/**
 * @param {string} predicate as it was sent
 * @param {{problem?: {line?: number, column?: number}}} refusal
 * @returns {Element | null} the refused line, with the place marked
 */
export function predicateFault(predicate, refusal) {
  const { line, column } = refusal.problem ?? {};
  if (!line || !column) return null;
  const chars = [...(predicate.split("\n")[line - 1] ?? "")];
  return el(
    "pre.fault",
    {},
    chars.slice(0, column - 1),
    el("mark", {}, chars[column - 1] ?? " "),
    chars.slice(column),
  );
}
