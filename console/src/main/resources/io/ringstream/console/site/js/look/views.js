// The cluster's views: choosing the one that questions are about, and making one from a filter.
import { address, go, here } from "../address.js";
import { call, readRevision } from "../api.js";
import { removalButton, sendFromForm } from "../changes.js";
import { el, fill } from "../dom.js";
import { button, confirm, idField, note, panel } from "../parts.js";
import { may, mayChange } from "../permissions.js";
import { explain } from "../refusal.js";
import { disarm, legible, percent } from "../text.js";

/**
 * @typedef {object} View
 * @property {string} id
 * @property {"building" | "ready" | "failed"} state
 * @property {string} owner
 * @property {string} created_at
 * @property {string} where
 * @property {string | null} now
 * @property {number | null} refresh_seconds
 * @property {number | null} progress
 * @property {string | null} reason
 */

/**
 * The view whose predicate was last put on the screen.
 * @type {View | null}
 */
let shown = null;

/**
 * Choosing a view asks the present question again, about that view.
 *
 * @param {string | undefined} chosen
 * @returns {Element}
 */
export function viewPicker(chosen) {
  const onchange = () =>
    go(address(here().view, { ...here().terms, view: select.value, until: null, skip: null }));
  const select = el("select", { name: "view", onchange });
  /** @param {string[]} ids */
  const offer = (ids) =>
    fill(
      select,
      el("option", { value: "" }, "all links"),
      [...new Set(chosen ? [...ids, chosen] : ids)].map((id) =>
        el("option", { value: id, selected: id === chosen }, disarm(id)),
      ),
    );
  offer([]);
  // Without the list the picker still works, and the answers below report the trouble.
  call("GET", "views", undefined).then(
    (/** @type {{views: View[]}} */ { views }) => offer(views.map((view) => view.id)),
    () => null,
  );
  return el("label.check.view-picker", {}, "View", select);
}

/**
 * Shows a view's predicate, and then its progress, its failure, or the `answers` once it is ready.
 *
 * @param {import("../graph-version.js").Version} version
 * @param {() => unknown} answers
 * @returns {unknown}
 */
export function inView({ view, refusal }, answers) {
  const retry = () => go(location.hash);
  if (!view) return panel("View", null, explain(refusal, retry));
  const { state, progress, reason } = view;
  const describe = () =>
    state === "failed"
      ? panel("This view has failed", null, note(disarm(reason ?? "")))
      : panel("This view is being built", null, note(reason ?? `${percent(progress ?? 0)} done.`));
  return [heading(view), state === "ready" ? answers() : describe()];
}

/** @param {View} view */
function identify({ created_at, where }) {
  return `${created_at} ${where}`;
}

/** @param {View} view */
function heading(view) {
  const { id, owner, where } = view;
  const consequence = "Nobody can choose it any longer. No link is deleted.";
  const removal = {
    path: `views/${id}`,
    seen: identify(view),
    current: () => find(id).then(identify),
    agreed: () =>
      confirm(`Drop the view ${id}?`, consequence, "Drop it", el("pre", {}, legible(where))),
    done: () => here().terms.view === id && go(address("look", { ...here().terms, view: null })),
  };
  shown = view;
  return el(
    "p.hint",
    { id: "view-predicate" },
    `The view ${id} belongs to ${disarm(owner)}, and has the links where `,
    el("code", {}, legible(where)),
    mayChange("create_views", owner) &&
      removalButton("Drop it…", removal, { class: "quiet", id: "drop-view" }),
  );
}

/**
 * Makes a view of the links that the page shows, and goes on with the same question in that view.
 *
 * @param {string} where the filter's predicate
 * @param {object} cleared the terms of an address that take the filter out
 * @returns {Element | null}
 */
export function makeViewButton(where, cleared) {
  if (!may("create_views")) return null;
  const open = () => {
    const id = idField("", { required: true });
    const chosen = here().terms.view;
    const outer = chosen && shown?.id === chosen ? shown : null;
    if (chosen && !outer) return;
    const definition = {
      where: outer
        ? `(${outer.where}${outer.where.includes("//") ? "\n" : ""}) && ${where}`
        : where,
      refresh_seconds: outer?.refresh_seconds ?? undefined,
    };
    const result = el("div.result", {});
    /** @param {Event} event */
    const onsubmit = (event) => {
      event.preventDefault();
      if (result.querySelector(".sending")) return;
      const view = id.value;
      /** @type {() => Promise<View>} */
      let send;
      const subject = () => el("p", {}, `The view ${view}:`);
      sendFromForm(result, subject, async () => {
        send ??= (await readRevision(`views/${view}`)).change("PUT", definition);
        await send();
        if (dialog.isConnected) go(address("look", { ...here().terms, ...cleared, view }));
      });
    };
    const dialog = el(
      "dialog",
      { onclose: () => dialog.remove(), "aria-label": "Make a view" },
      el(
        "form",
        { onsubmit, oninput: () => fill(result) },
        el("h2", {}, "Make this filter a view"),
        el("pre", {}, legible(definition.where)),
        el(
          "p",
          {},
          outer && "Links must also match the present view's predicate. ",
          "The cluster keeps the groups of these links current. Colleagues can choose the view too, and no other answer changes.",
        ),
        el("label", {}, "Name", id),
        result,
        el(
          "div.actions",
          {},
          button("Cancel", () => dialog.close(), {}),
          el("button.primary", {}, "Make the view"),
        ),
      ),
    );
    document.querySelector("main")?.append(dialog);
    dialog.showModal();
  };
  return button("Make it a view…", open, { class: "quiet", id: "make-view" });
}

/**
 * @param {string} id
 * @returns {Promise<View>}
 */
function find(id) {
  return call("GET", `views/${encodeURIComponent(id)}`, undefined);
}
