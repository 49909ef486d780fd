// Questions whose answers come in pages, all of one watermark.
import { ask } from "../api.js";
import { MOST_ROWS, tooLarge } from "../exports.js";

/** A node lets one client have six investigations under way, and there may be a second tab. */
const MOST_AT_ONCE = 3;
const LARGEST_PAGE = 5000;

/** A busy entity's pages may be empty, so a reader that wants only some rows also stops here. */
const MOST_PAGES_AT_A_TIME = 8;

const waiting = [];
let underWay = 0;

/** Like `ask`, but it waits its turn, and is not sent at all if `signal` has ended by then. */
export async function investigate(question, terms, signal) {
  if (underWay < MOST_AT_ONCE) underWay++;
  else await new Promise((resolve) => waiting.push(resolve));
  try {
    if (!signal?.aborted) return await ask(question, terms);
  } finally {
    if (waiting.length > 0) waiting.shift()();
    else underWay--;
  }
  return new Promise(() => {});
}

/** `rows` grows as pages are read. `answer` is the first page, and `next` is null after the last. */
export class Listing {
  rows = [];
  answer;
  hasExpired = false;
  isApproximate = false;
  #reading = Promise.resolve();

  /** The rows of each page are in the field that is named like the question. */
  constructor(question, terms, signal) {
    Object.assign(this, { question, terms, signal });
  }

  get isComplete() {
    return this.next === null && !this.isApproximate;
  }

  /** Reads on until it has that many rows, or has read for a while. */
  atLeast(wanted, mostPages = MOST_PAGES_AT_A_TIME) {
    const read = async () => {
      for (let n = 0; n < mostPages && this.next !== null && this.rows.length < wanted; n++) {
        await this.#page(Math.min(LARGEST_PAGE, wanted - this.rows.length));
      }
      return this;
    };
    return (this.#reading = this.#reading.then(read, read));
  }

  /**
   * The same question, asked again and exactly. A file must not be made from rows that a cut has dropped.
   * @param {Record<string, string | boolean>} changes other terms
   * @returns {Listing}
   */
  anew(changes = {}) {
    const terms = { ...this.terms };
    delete terms.approximate;
    return new Listing(this.question, { ...terms, ...changes }, this.signal);
  }

  /** Every row, or a refusal that names the `command` which could give them. */
  async all(command) {
    await this.atLeast(MOST_ROWS + 1, Infinity);
    if (!this.isComplete) throw tooLarge(command);
    return this.rows;
  }

  async #page(limit) {
    const later = this.answer && { cursor: this.next, min_watermark: this.answer.watermark };
    const terms = { ...this.terms, limit, ...later };
    const page = await investigate(this.question, terms, this.signal).catch((refusal) => {
      this.hasExpired ||= refusal.problem?.code === "cursor_expired";
      throw refusal;
    });
    this.answer ??= page;
    this.isApproximate ||= page.approximate === true;
    this.rows = this.rows.concat(page[this.question]);
    this.next = page.next;
  }
}
