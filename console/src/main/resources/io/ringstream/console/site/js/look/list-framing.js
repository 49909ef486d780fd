// Removes what surrounds the indicators of a pasted list: a table's header, or JSON's structure.

const SEPARATOR = /[,;|\t]/;
const ONLY_BRACKETS = /^[[\]{},\s]*$/;
const COLUMN_TITLE =
  /^(?:indicator|ioc|observable|value|ip|ip[ _]?address|address|domain|host|hostname|url|hash|md5|sha1|sha256|account|user|username|name|entity|src|dst)s?$/i;

/**
 * @param {string[]} lines
 * @param {(text: string) => boolean} hasIndicator whether a text surely holds one
 * @returns {string[]}
 */
export function withoutFraming(lines, hasIndicator) {
  const whole = parsed(lines.join("\n"));
  if (whole) return stringsOf(whole, hasIndicator);
  const [first = ""] = lines;
  const titles = cellsOf(first);
  /** @type {(cell: string, column: number) => boolean} */
  const isUnderTitle = (cell, column) => cell !== "" && COLUMN_TITLE.test(titles[column]);
  /** @param {string} row */
  const namesOf = (row) =>
    hasIndicator(row) || cellsOf(row).length !== titles.length
      ? row
      : cellsOf(row).filter(isUnderTitle);
  /** @param {string} line */
  const itemsOf = (line) => {
    const items = stringsOf(parsed(line.replace(/,$/, "")), hasIndicator);
    return items.length > 0 ? items : line;
  };
  const hasHeader = lines.length > 1 && !hasIndicator(first) && titles.some(isUnderTitle);
  return hasHeader
    ? lines.slice(1).flatMap(namesOf)
    : lines.filter((line) => !ONLY_BRACKETS.test(line)).flatMap(itemsOf);
}

/** @param {string} line */
function cellsOf(line) {
  return line.split(SEPARATOR).map((cell) => cell.trim().replace(/^"(.*)"$/, "$1"));
}

/**
 * @param {string} text
 * @returns {object | null} an array or an object
 */
function parsed(text) {
  try {
    return /^[[{]/.test(text) ? JSON.parse(text) : null;
  } catch {
    return null;
  }
}

/**
 * Every string in an array is an item of a list. An object is like a row of a feed, so its keys and
 * values count if they hold an indicator. If none does, the values with a key such as "value" count.
 *
 * @param {unknown} json
 * @param {(text: string) => boolean} hasIndicator
 * @returns {string[]}
 */
function stringsOf(json, hasIndicator) {
  if (typeof json === "string") return json.split(/\p{Cc}/u).filter(Boolean);
  if (typeof json !== "object" || json === null) return [];
  const parts = Array.isArray(json)
    ? json
    : Object.entries(json)
        .flat()
        .filter((part) => typeof part !== "string" || hasIndicator(part));
  const found = parts.flatMap((part) => stringsOf(part, hasIndicator));
  if (found.length > 0) return found;
  return Object.entries(json)
    .filter(([key]) => COLUMN_TITLE.test(key))
    .flatMap(([, value]) => (typeof value === "string" ? stringsOf(value, hasIndicator) : []));
}
