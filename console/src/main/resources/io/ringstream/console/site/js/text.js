// How things are spelled: for the eye, for CEL and for spreadsheets. Attackers choose names.

/** Whatever can reorder text, hide in it, or pass for a plain space. */
const HIDDEN = String.raw`[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}\u2800]|(?! )\p{Zs}`;

/** Accents added to ASCII have no width to underline, and sixty of them look like one. */
const ADDED_ACCENT = String.raw`(?<=[ -~]\p{M}*)\p{M}`;

/** The opening mark is itself spelled out, so that no name can look like another's spelling. */
const SPELLED_OUT = new RegExp(`${HIDDEN}|${ADDED_ACCENT}|‹|^ | $|(?<= ) `, "gu");
const ESCAPED_IN_CEL = new RegExp(`${HIDDEN}|‹`, "gu");
export const SPELLING = /‹U\+(?:10|0?[0-9A-F])?[0-9A-F]{4}›/g;

/** Spells out each hidden character, as in ‹U+202E›. */
export function disarm(text) {
  return text.replace(SPELLED_OUT, (char) => `‹U+${hex(char, 4)}›`);
}

/** Undoes `disarm`, so that a name copied from the screen finds its entity. */
export function rearm(text) {
  return text.replace(SPELLING, (mark) => String.fromCodePoint(parseInt(mark.slice(3), 16)));
}

/** A CEL string that no name can break out of, so that none can widen a cut. */
export function quote(text) {
  return `"${escapeHidden(text.replace(/["\\]/g, "\\$&"))}"`;
}

/** A predicate in which nothing is hidden, so that what is read is what is ordered. */
export function legible(predicate) {
  return predicate.split("\n").map(escapeHidden).join("\n");
}

/** What a typed predicate means: a spelling such as ‹U+202E› becomes CEL's escape for it. */
export function typedPredicate(text) {
  return legible(text.replace(SPELLING, (mark) => escapeInCel(rearm(mark))));
}

/** Whether a predicate may depend on the present time. */
export function readsNow(predicate) {
  return /\bnow\b/.test(predicate);
}

export function touching(...entities) {
  const names = `[${entities.map(quote).join(", ")}]`;
  return `src in ${names} || dst in ${names}`;
}

/**
 * A spreadsheet would run a cell that starts with one of these signs, so it gets an apostrophe. In
 * much of the world, a cell also starts after a semicolon. An apostrophe gets another, so that a
 * node can tell the name from what is written.
 */
export function csv(rows) {
  const cell = (text) =>
    disarm(text)
      .replace(/(^|;|‹U\+000[9AD]›)(?=[ "]*['=+\-@＝＋－＠])/g, "$1'")
      .replaceAll('"', '""');
  return rows.map((row) => row.map((text) => `"${cell(text)}"`).join(",") + "\r\n").join("");
}

/** Digits compare as numbers, so that 10.0.0.9 comes before 10.0.0.10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export function number(value) {
  return Math.round(value).toLocaleString("en-US");
}

/** Such as "1 link" or "2,000 entities". */
export function count(value, noun) {
  return `${number(value)} ${value === 1 ? noun : noun.replace(/y$/, "ie") + "s"}`;
}

/** Never rounds "some" to 0%, nor "nearly all" to 100%. */
export function percent(share) {
  if (share > 0 && share < 0.01) return "<1%";
  return share > 0.99 && share < 1 ? ">99%" : `${Math.round(100 * share)}%`;
}

/** In UTC, to the second. */
export function time(rfc3339) {
  return rfc3339.slice(0, 19).replace("T", " ");
}

function escapeHidden(text) {
  return text.replace(ESCAPED_IN_CEL, escapeInCel);
}

function escapeInCel(char) {
  return char.length === 1 ? `\\u${hex(char, 4)}` : `\\U${hex(char, 8)}`;
}

function hex(char, digits) {
  return char.codePointAt(0).toString(16).toUpperCase().padStart(digits, "0");
}
