// Which chains a path or a reach may follow: along each link's direction, and forward in time.
import { el } from "../dom.js";

/** @typedef {{directed?: true, time_ordered?: true}} ChainRule */

/**
 * @param {Record<string, unknown>} terms those of an address or a question
 * @returns {ChainRule} only what is switched on
 */
export function readRule({ directed, time_ordered }) {
  return {
    ...(directed && directed !== "false" ? { directed: true } : {}),
    ...(time_ordered && time_ordered !== "false" ? { time_ordered: true } : {}),
  };
}

/**
 * @param {ChainRule} rule
 * @returns {string} such as "chain" or "directed chain"
 */
export function chainNoun(rule) {
  return `${rule.directed ? "directed " : ""}${rule.time_ordered ? "time-ordered " : ""}chain`;
}

/**
 * @param {ChainRule} rule
 * @param {(changed: Record<string, boolean>) => void} change
 * @returns {Element}
 */
export function ruleBoxes(rule, change) {
  /**
   * @param {keyof ChainRule} name
   * @param {string} label
   */
  const box = (name, label) => {
    const onchange = () => change({ [name]: input.checked });
    const input = el("input", { name, type: "checkbox", checked: Boolean(rule[name]), onchange });
    return el("label.check", {}, input, label);
  };
  return el(
    "div.actions",
    {},
    box("directed", "From source to destination only"),
    box("time_ordered", "Forward in time only"),
  );
}
