// The ring, live: how fast links come, how far behind it is, what is on disk, and who needs care.
import { address } from "../address.js";
import { el, patch } from "../dom.js";
import { heartbeat, samples } from "../masthead.js";
import { allOrders, progress } from "../orders/view.js";
import { badge, bar, figure, note, panel, table } from "../parts.js";
import { explain } from "../refusal.js";
import { count, disarm, number, percent } from "../text.js";
import { dial, sparkline } from "./charts.js";
import { restartCommands } from "./remedies.js";

/** The rate is taken over this many samples, since batches come in lumps. */
const RATE_SAMPLES = 4;

/** What each node's probes measure. They decide whether it counts as slow. */
const DELAYS = {
  cpu_ms: "For how long in each second its machine kept it from running",
  disk_ms: "How long a small write and its sync took",
  network_ms: "How long a round trip to another node took",
};

const BUILDING_ON_DISK =
  "The nodes are building this forest on disk from the stored links. It then gets its stages, catches up, and takes the other's place at one watermark.";

export function ringView(_, signal) {
  const view = el("div.stack");
  const show = async (refusal) => {
    const building = samples.at(-1)?.status.generations.length > 1 && !refusal;
    const orders = building ? await allOrders().catch(() => []) : [];
    const status = samples.at(-1)?.status;
    patch(
      view,
      el(
        "div.alerts",
        {},
        refusal && explain(refusal),
        status?.warnings.map((text) => el("p.warning", {}, disarm(text))),
        status && restartCommands(status),
      ),
      status?.generations.length > 0 &&
        el(refusal ? "div.stack.outdated" : "div.stack", {}, describe(status, orders)),
    );
  };
  heartbeat.addEventListener("status", (event) => show(event.detail), { signal });
  show();
  return view;
}

function describe(status, orders) {
  const generations = status.generations.map(withoutRetiredStages);
  const [serving, next] = generations;
  const running = orders.filter((order) => order.state === "running" && order.step !== "counting");
  return [
    flow(status, serving),
    el(
      "div.columns",
      {},
      generation(serving, "answering", status),
      next ? generation(next, "being built", status, running) : idle(),
    ),
    nodes(status, generations),
  ];
}

/** The status lists a retired stage, with no blocks, until the ring has let go of it. */
function withoutRetiredStages(ring) {
  const stages = ring.stages.filter(({ index }) => index >= ring.directory.retired_stages);
  return { ...ring, stages };
}

function flow(status, serving) {
  const known = samples.filter((sample) => sample.status.control_leader !== null);
  const rates = known.slice(1).map((sample, index) => {
    const before = known[Math.max(0, index + 1 - RATE_SAMPLES)];
    return Math.max(
      0,
      (1000 * (sample.status.links_saved - before.status.links_saved)) /
        (sample.millis - before.millis),
    );
  });
  const unit = (text) => el("small", {}, text);
  const up = status.nodes.filter((node) => node.up).length;
  const copied = status.shards.filter((shard) => shard.copies >= shard.members.length).length;
  return el(
    "dl.figures.panel",
    {},
    figure(
      "Rate",
      [
        rates.length > 0 ? number(rates.at(-1)) : "–",
        unit("links/s"),
        status.throttled && badge("warn", "throttled"),
      ],
      sparkline(rates),
    ),
    figure(
      "Lag",
      [number(status.lag_links), unit("links")],
      sparkline(known.map((sample) => sample.status.lag_links)),
    ),
    figure(
      "Saved through watermark",
      number(status.watermark),
      `The ring has reached ${number(serving.watermark)}`,
    ),
    figure("Links ever saved", number(status.links_saved), "Dropped ones included"),
    figure(
      "Nodes up",
      [up, unit(`of ${status.nodes.length}`)],
      `${copied} of ${count(status.shards.length, "shard")} with every replica`,
    ),
  );
}

function generation(ring, purpose, status, orders = []) {
  const down = new Set(status.nodes.filter((node) => !node.up).map((node) => node.id));
  const share = (stage) => (stage.capacity ? stage.blocks / stage.capacity : 0);
  const columns = [
    ["Stage", (stage) => stage.index, "number"],
    ["Role", (stage) => (stage.sealed ? "sealed" : el("strong", {}, "builder")), "tight"],
    [
      "Node",
      (stage) => (down.has(stage.host) ? badge("bad", `${stage.host} down`) : stage.host),
      "number",
    ],
    ["Fill", (stage) => bar(share(stage), stage.sealed ? "plain" : "busy"), "wide"],
    ["Blocks", (stage) => number(stage.blocks), "number"],
  ].filter(Boolean);
  const tone = { running: "good", recovering: "warn" }[ring.state];
  return panel(
    `Generation ${ring.id}, ${purpose}`,
    el(
      "span.stamp",
      {},
      ring.head !== null && `head on node ${ring.head} · `,
      `epoch ${ring.layout} · at watermark ${number(ring.watermark)}`,
      badge(tone, ring.state),
    ),
    !ring.serving && ring.stages.length === 0
      ? el("div.generation", {}, dial(null), note(BUILDING_ON_DISK))
      : [
          el("div.generation", {}, dial(ring, down), table(columns, ring.stages)),
          el("footer.forest", {}, whereItIs(ring)),
        ],
    orders.map((order) =>
      el(
        "footer.building",
        {},
        el("a", { href: address("orders") }, `For ${order.kind} ${order.id}`),
        progress(order),
      ),
    ),
  );
}

function whereItIs({ directory, homes }) {
  const { retired_stages, entities_on_disk, entities_in_memory, replicas_missing } = directory;
  const size = directory.bytes > 0 && ` Its replicas take ${bytes(directory.bytes)}.`;
  return [
    el(
      "span",
      {},
      homes.length > 0 &&
        `Homes on ${count(new Set(homes).size, "node")} record new names, and the ring joins their sets. `,
      retired_stages === 0
        ? `No stage has retired to disk yet. Memory holds ${count(entities_in_memory, "entity")}.`
        : [
            `The directory on disk holds ${count(entities_on_disk, "entity")} `,
            `from ${count(retired_stages, "retired stage")}.`,
            size,
          ],
    ),
    replicas_missing > 0 && badge("warn", `${count(replicas_missing, "replica")} missing`),
  ];
}

function bytes(amount) {
  return amount < 2 ** 30
    ? `${number(Math.ceil(amount / 2 ** 20))} MiB`
    : `${(amount / 2 ** 30).toFixed(1)} GiB`;
}

function idle() {
  return panel(
    "Next generation",
    null,
    el(
      "div.generation",
      {},
      dial(null),
      note(
        "None is being built. A cut or a mute builds a second forest here while the first goes on answering, and then the two change places at one watermark.",
      ),
    ),
  );
}

function nodes(status, generations) {
  const shardsOf = (node) => status.shards.filter((shard) => shard.members.includes(node.id));
  const rolesOf = (node, ring) => {
    const stages = ring.stages.filter(({ host }) => host === node.id).map(({ index }) => index);
    const homes = ring.homes.filter((home) => home === node.id).length;
    return [
      ring.head === node.id && "head",
      stages.length > 0 && `${stages.length > 1 ? "stages" : "stage"} ${stages.join(", ")}`,
      homes > 0 && count(homes, "home"),
    ]
      .filter(Boolean)
      .join(", ");
  };
  const delay = (title, field) => [
    el("span", { title: DELAYS[field] }, title),
    (node) => node.up && `${number(node.delays[field])} ms`,
    "number",
  ];
  const columns = [
    ["Node", (node) => node.id, "number"],
    ["State", state],
    ...(status.nodes.some((node) => node.zone) ? [["Zone", (node) => node.zone]] : []),
    [
      "Address",
      (node) => [
        el("code", {}, disarm(node.url)),
        node.id === status.node && el("span.hint", {}, " serves this page"),
      ],
    ],
    [
      "Controller",
      (node) => (node.id === status.control_leader ? "leader" : node.control && "member"),
    ],
    ["Shards held", (node) => shardsOf(node).length, "number"],
    [
      "Shards led",
      (node) => shardsOf(node).filter((shard) => shard.leader === node.id).length,
      "number",
    ],
    ...generations.map((ring) => [`Generation ${ring.id}`, (node) => rolesOf(node, ring)]),
    delay("CPU wait", "cpu_ms"),
    delay("Disk sync", "disk_ms"),
    delay("Round trip", "network_ms"),
    [
      "Disk",
      (node) =>
        node.up &&
        el(
          "span.gauge",
          {},
          bar(node.disk_fill, node.disk_fill >= 0.9 ? "warn" : "plain"),
          percent(node.disk_fill),
        ),
    ],
  ];
  const trouble = (node) => (node.up ? Number(node.slow || !node.caught_up) : 2);
  const spread = status.spread ? "everything is spread over the zones; " : "";
  return panel(
    "Nodes",
    el("span.stamp", {}, `${spread}those in trouble first`),
    table(
      columns,
      status.nodes.toSorted((a, b) => trouble(b) - trouble(a)),
    ),
  );
}

function state(node) {
  if (!node.up) return badge("bad", "down");
  if (node.slow_cause === "stopping") return badge("warn", "stopping");
  if (node.slow) return badge("warn", `slow ${node.slow_cause}`);
  return node.caught_up ? badge("good", "up") : badge("warn", "catching up");
}
