// A name that is no entity, and the entities that it may have meant.
import { call } from "../api.js";
import { el, fill } from "../dom.js";
import { graphOf, name, note, panel, stamp } from "../parts.js";
import { atSites, mayHaveSite } from "./sites.js";
import { inCapitals } from "./spellings.js";

const PREFIXES = ["", "host:", "domain:", "account:"];

/** `instead(subject, meant)` is the address of the same question with one name replaced. */
export async function unknownPanel(subjects, answer, instead) {
  const muted =
    answer.mutes.length > 0 && ` Links muted by ${answer.mutes.join(", ")} are no part of it.`;
  const explain = async (subject) => {
    const offers = (await suggestions(subject, answer.view)).map((meant) => [
      " Did you mean ",
      el("a.entity.suggestion", { href: instead(subject, meant) }, name(meant)),
      "?",
    ]);
    return note(
      `No link in ${graphOf(answer)} names `,
      name(subject),
      ".",
      muted,
      ...offers.flat(),
    );
  };
  return panel(
    subjects.length > 1 ? "Unknown entities" : "Unknown entity",
    stamp(answer),
    ...(await Promise.all(subjects.map(explain))),
    note("Names are compared byte for byte, and most begin with host:, domain: or account:."),
  );
}

/** Warns, once it knows, if a name is an entity both as it is and with a prefix. */
export function twinsWarning(subjects, instead, view) {
  const warning = el("div", { hidden: true });
  const explain = async (subject) => {
    if (PREFIXES.some((prefix) => prefix && subject.startsWith(prefix))) return [];
    const entities = PREFIXES.map((prefix) => prefix + subject);
    const known = await knownOf(entities, view);
    const offer = (twin) =>
      el(
        "p.warning",
        {},
        el("a.entity", { href: instead(subject, twin) }, name(twin)),
        " is known too. It is another entity than ",
        name(subject),
        ", which this answer is about.",
      );
    return known.includes(subject) ? known.filter((it) => it !== subject).map(offer) : [];
  };
  Promise.all(subjects.map(explain)).then((all) => {
    fill(warning, ...all.flat());
    warning.hidden = all.flat().length === 0;
  });
  return warning;
}

function anyAge(view) {
  return { allow_stale: true, ...(view && { view }) };
}

/** None if that is refused, since the answer stands without a suggestion. */
async function knownOf(entities, view) {
  const path = `lookup?${new URLSearchParams(anyAge(view))}`;
  const found = await call("POST", path, { entities }, 1).catch(() => null);
  return (found?.entities ?? []).filter((it) => it.group).map((it) => it.entity);
}

async function suggestions(subject, view) {
  const spellings = [subject, subject.toLowerCase(), inCapitals(subject)].flatMap((text) =>
    PREFIXES.map((prefix) => prefix + text),
  );
  const entities = [...new Set(spellings)].filter((spelling) => spelling !== subject);
  const known = await knownOf(entities, view);
  const host = spellings.find(mayHaveSite);
  const sited = host && (await atSites(host, anyAge(view)).catch(() => null));
  return [...known, ...(sited?.entities ?? [])];
}
