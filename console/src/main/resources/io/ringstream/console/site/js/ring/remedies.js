// What a user can do about nodes that are down.
import { el } from "../dom.js";
import { heartbeat, samples } from "../masthead.js";
import { disarm } from "../text.js";

/** @typedef {{id: number, url: string, up: boolean}} Node */
/** @typedef {{node: number, nodes: Node[], control_leader: number | null}} Status */

const MOST_OFFERED = 3;

/**
 * The other nodes when the controller last answered, with those that were up first.
 * @type {Node[]}
 */
let others = [];
heartbeat.addEventListener("status", () => {
  /** @type {Status | undefined} */
  const status = samples.at(-1)?.status;
  if (!status?.nodes.length) return;
  others = status.nodes
    .filter(({ id }) => id !== status.node)
    .sort((a, b) => Number(b.up) - Number(a.up));
});

/** Links to the present page on other nodes. They carry no token. */
export function otherNodeLinks() {
  return others
    .filter(({ url }) => /^https?:\/\//.test(url))
    .slice(0, MOST_OFFERED)
    .map(({ id, url, up }) =>
      el(
        "a",
        { href: `${url}/${location.hash}`, title: disarm(url) },
        `Open on node ${id}${up ? "" : ", which was down"}`,
      ),
    );
}

/** @param {Status} status */
export function restartCommands(status) {
  const down = status.nodes.find((node) => !node.up);
  return (
    (down || status.control_leader === null) &&
    el(
      "p.hint",
      { id: "restart" },
      "To start a node again, run ",
      el("code", {}, "systemctl restart ringstream"),
      " on its machine. In a local cluster or the demo, run ",
      el("code", {}, `ringstream local restart --dir DIR --node ${down?.id ?? "ID"}`),
      ".",
    )
  );
}
