// What an empty cluster shows: how to send logs, and a place to drop a file.
import { go } from "../address.js";
import { upload } from "../api.js";
import { el, fill } from "../dom.js";
import { button, name, panel } from "../parts.js";
import { explain } from "../refusal.js";
import { count, disarm, number } from "../text.js";

const MAX_FILE_BYTES = 16 << 20;
const HEAD_BYTES = 64 << 10;
const FORMATS = {
  zeek: "Zeek",
  suricata: "Suricata",
  ocsf: "OCSF",
  ecs: "ECS",
  csv: "CSV",
  edges: "Pairs of names",
  links: "Links as JSON",
};
const TABLES = ["csv", "edges"];
const SEPARATORS = ["comma", "semicolon", "tab", "pipe", "space"];

export function welcome() {
  const command = (text) => el("pre.command", {}, text);
  return el(
    "div.columns.welcome",
    {},
    dropPanel(),
    panel(
      "Or send logs from elsewhere",
      null,
      el(
        "div.order",
        {},
        el("p", {}, "Files and folders of any size, compressed or not:"),
        command(
          `export RINGSTREAM_URL=${location.origin} RINGSTREAM_TOKEN=…\nringstream send /var/log/zeek`,
        ),
        el("p", {}, "A log as it grows:"),
        command("ringstream send --follow /var/log/suricata/eve.json"),
        el("p", {}, "One link, from any program:"),
        command(
          `curl ${location.origin}/v1/links -H "Authorization: Bearer $RINGSTREAM_TOKEN" \\\n  -d '{"src":"host:10.1.2.3","dst":"domain:example.com"}'`,
        ),
        el(
          "p.hint",
          {},
          "A sensor gets a token of its own with ",
          el("code", {}, "ringstream token create NAME --role sensor"),
          ". docs/shippers.md covers log shippers and Kafka.",
        ),
      ),
    ),
  );
}

function dropPanel() {
  const results = el("div.result", { "aria-live": "polite" });
  const next = el("div.actions");
  const format = el(
    "select",
    { name: "format" },
    el("option", { value: "" }, "Tell from the file"),
    Object.entries(FORMATS).map(([value, title]) => el("option", { value }, title)),
  );
  const columns = el("input", {
    name: "columns",
    placeholder: "src,dst,-,time  or  src=User,dst=Host,time=When",
    spellcheck: "false",
    autocomplete: "off",
  });
  const separator = el(
    "select",
    { name: "separator" },
    el("option", { value: "" }, "As in the header, or else commas"),
    SEPARATORS.map((value) => el("option", { value }, value)),
  );
  const offerGraph = () =>
    fill(
      next,
      button("Show the graph", () => go(location.hash), { class: "primary", id: "show-graph" }),
    );
  const take = async (files) => {
    for (const file of files) {
      const row = el("div", {}, el("p.hint", {}, "Sending ", name(file.name), "…"));
      results.append(row);
      const chosen = { format: format.value, columns: columns.value, separator: separator.value };
      await send(file, chosen, row, offerGraph);
    }
  };
  const onchange = () => {
    take([...picker.files]);
    picker.value = "";
  };
  const picker = el("input", { type: "file", multiple: true, onchange });
  const hover = (isOver) => (event) => {
    event.preventDefault();
    zone.classList.toggle("over", isOver);
    if (event.type === "drop") take([...event.dataTransfer.files]);
  };
  const zone = el(
    "label.drop",
    { ondragover: hover(true), ondragleave: hover(false), ondrop: hover(false) },
    el("strong", {}, "Drop log files here, or choose them"),
    el("span.hint", {}, "Zeek, Suricata, OCSF, ECS or CSV, plain or gzipped, up to 16 MiB each"),
    picker,
  );
  return panel(
    "This cluster has no links yet",
    null,
    el(
      "div.order",
      {},
      zone,
      el("label", {}, "Format", format),
      el("label", {}, "Columns, for CSV without a known header", columns),
      el("label", {}, "Separator of CSV", separator),
      results,
      next,
    ),
  );
}

/** Shows the outcome in `row`, and calls `onSaved` if links were saved. */
async function send(file, chosen, row, onSaved) {
  const say = (tone, ...words) =>
    fill(row, el(`div.${tone}`, {}, el("p", {}, name(file.name), words)));
  if (file.size > MAX_FILE_BYTES) {
    say("warning", " is over 16 MiB. ", el("code", {}, "ringstream send"), " takes any size.");
    return;
  }
  const layout = ["columns", "separator"]
    .map((term) => [term, chosen[term].trim()])
    .filter(([, value]) => value);
  const format =
    chosen.format || guessFormat(await headOf(file).catch(() => "")) || (layout.length > 0 && "csv");
  if (!format) {
    say("warning", " does not show its format. Choose one, and drop it again.");
    return;
  }
  try {
    const receipt = await upload(file, [["format", format], ...(TABLES.includes(format) ? layout : [])]);
    const skipped = Object.entries(receipt.skipped ?? {})
      .map(([why, records]) => `${number(records)} ${disarm(why).replaceAll("_", " ")}`)
      .join(", ");
    say(
      receipt.links > 0 ? "preview" : "warning",
      `, read as ${FORMATS[format]}, gave `,
      el("strong", {}, count(receipt.links, "link")),
      skipped ? `. Skipped: ${skipped}.` : ".",
    );
    row.append(...(receipt.warnings ?? []).map((text) => el("p.warning", {}, disarm(text))));
    if (receipt.links > 0) onSaved();
  } catch (refusal) {
    const retry = () => send(file, chosen, row, onSaved);
    fill(row, el("p", {}, name(file.name)), explain(refusal, retry));
  }
}

async function headOf(file) {
  const head = new Uint8Array(await file.slice(0, HEAD_BYTES).arrayBuffer());
  if (head[0] !== 0x1f || head[1] !== 0x8b) return new TextDecoder().decode(head);
  const reader = file.stream().pipeThrough(new DecompressionStream("gzip")).getReader();
  const { value } = await reader.read();
  reader.cancel();
  return new TextDecoder().decode(value);
}

/** Only formats that name themselves. Almost any text would pass for CSV or for pairs of names. */
function guessFormat(head) {
  const text = head.trimStart();
  if (/^#(separator|fields|path)/.test(text) || /^\d{9,10}\.\d+\t/.test(text)) return "zeek";
  if (!/^[{[]/.test(text)) return /^"?(src|source)"?,/i.test(text) && "csv";
  const has = (key) => text.includes(`"${key}"`);
  if (has("class_uid")) return "ocsf";
  if (has("@timestamp") && has("ecs")) return "ecs";
  if (has("event_type") && has("timestamp")) return "suricata";
  if (has("ts")) return "zeek";
  if (has("src") && has("dst")) return "links";
  return has("@timestamp") && "ecs";
}
