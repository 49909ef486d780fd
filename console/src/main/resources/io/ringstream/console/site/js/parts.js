// The small parts that all views are made of.
import { lookAt } from "./address.js";
import { el } from "./dom.js";
import { SPELLING, count, disarm, number, percent, time } from "./text.js";

const PIECES = new RegExp(`(${SPELLING.source}|[^ -~‹]+)`);

/** Text from outside. Hidden characters are spelled out, and all beyond ASCII is underlined. */
export function name(text) {
  const pieces = disarm(text)
    .split(PIECES)
    .map((piece, index) => {
      if (index % 2 === 0) return piece;
      return piece.startsWith("‹")
        ? el("span.spelled", { title: "A character that could hide or mislead" }, piece)
        : el("span.foreign", { title: "Not ASCII: it may imitate other letters" }, piece);
    });
  return el("bdi.name", { dir: "ltr" }, pieces);
}

export function entity(text) {
  return el("a.entity", { href: lookAt(text) }, name(text));
}

export function button(label, onclick, attributes) {
  return el("button", { type: "button", onclick, ...attributes }, label);
}

/** The id of an order, a watch or a hold. */
export function idField(value, attributes) {
  return el("input", {
    name: "id",
    pattern: String.raw`[A-Za-z0-9][A-Za-z0-9._\-]{0,127}`,
    title: "Letters, digits, dots and dashes",
    spellcheck: "false",
    autocomplete: "off",
    value,
    ...attributes,
  });
}

/** Asks before something that is hard to undo, and resolves to whether the user agreed. */
export function confirm(question, consequence, verb, ...subject) {
  return new Promise((resolve) => {
    const onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "yes");
    };
    const dialog = el(
      "dialog",
      { onclose, "aria-label": question },
      el(
        "form",
        { method: "dialog" },
        el("h2", {}, question),
        subject,
        el("p", {}, consequence),
        el(
          "div.actions",
          {},
          el("button", { autofocus: true }, "Cancel"),
          el("button.danger", { id: "confirm", value: "yes" }, verb),
        ),
      ),
    );
    document.querySelector("main").append(dialog);
    dialog.showModal();
  });
}

/** Shows something in a dialog that can only be closed. */
export function inform(label, ...content) {
  const close = el("div.actions", {}, el("button", {}, "Close"));
  const dialog = el(
    "dialog",
    { onclose: () => dialog.remove(), "aria-label": label },
    el("form", { method: "dialog" }, content, close),
  );
  document.querySelector("main").append(dialog);
  dialog.showModal();
}

/** `tone` is good, warn, bad, busy or plain. The word always says as much as the colour. */
export function badge(tone, word, title) {
  return el(`span.badge.${tone}`, { title }, word);
}

export function freshness(answer) {
  return answer.stale
    ? badge("warn", "stale", "Links have been saved that this does not show")
    : badge("good", "fresh", "It shows every link that had been saved when it was asked for");
}

export function asOf(answer) {
  return `${answer.stale ? "from before" : "as of"} ${answer.asked.slice(11, 19)}Z`;
}

/** Which graph an answer describes, and when it was asked for, since it may stay on the screen for hours. */
export function stamp(answer) {
  const mutes = answer.mutes;
  return el(
    "span.stamp",
    {},
    answer.view && badge("plain", `view ${answer.view}`, `Its now is ${time(answer.view_now)} UTC`),
    mutes.length > 0 && el("span", { title: mutes.join(", ") }, `${count(mutes.length, "mute")} ·`),
    el(
      "span",
      {
        title: `Watermark ${number(answer.watermark)}, asked for at ${time(answer.asked)} UTC. Press r to ask again.`,
      },
      asOf(answer),
    ),
    freshness(answer),
  );
}

/**
 * @param {{view?: string}} answer
 * @returns {string} what a sentence calls the links that it is about
 */
export function graphOf(answer) {
  return answer.view ? `the view ${answer.view}` : "the graph";
}

export function panel(title, aside, ...body) {
  return el(
    "section.panel",
    { "aria-label": title },
    el("header", {}, el("h2", {}, title), aside),
    body,
  );
}

export function note(...text) {
  return el("p.note", {}, text);
}

export function figure(label, value, ...more) {
  return el(
    "div.figure",
    {},
    el("dt", {}, label),
    el("dd", {}, value),
    more.map((part) => el("dd.more", {}, part)),
  );
}

export function bar(share, tone = "plain") {
  return el(`span.bar.${tone}`, {
    "--share": Math.min(1, share),
    role: "img",
    "aria-label": percent(share),
  });
}

/** A column is [heading, what to show of a row, class]. */
export function table(columns, rows, rowAttributes = () => ({})) {
  const heading = ([title, , kind]) => el("th", { class: kind, scope: "col" }, title);
  const line = (row, index) =>
    el(
      "tr",
      rowAttributes(row, index),
      columns.map(([, show, kind]) => el("td", { class: kind }, show(row, index))),
    );
  return el(
    "div.scroll",
    {},
    el(
      "table",
      {},
      el("thead", {}, el("tr", {}, columns.map(heading))),
      el("tbody", {}, rows.map(line)),
    ),
  );
}
