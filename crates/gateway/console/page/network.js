// Shows the status: warnings, ledgers, their overlap, and partitions.

/** @import {Ledger, Margin, Partition, Status, Validator} from "./api.js" */
import { badge, drawing, element, figure, muted, shape, show, table } from "./dom.js";

const ROWS_MAX = 16;

/** @type {(ledger: Ledger) => boolean} */
const lacksQuorum = ({ reachable_weight, quorum }) => reachable_weight !== null && reachable_weight < quorum;

/** @param {Status} status */
export function showNetwork({ warnings, ledgers, partitions }) {
  show("#warnings", ...warnings.map((warning) => element("li", "", warning)));
  show("#ledgers", ...ledgers.map((ledger) => ledgerSummary(ledger, ledgers)));
  show("#overlap", ...digest(["Ledgers", "Shared validators", "Margins", "State"], overlapRows(ledgers, partitions)));
  const busiest = partitions.length > ROWS_MAX ? [...partitions].sort((a, b) => b.height - a.height) : partitions;
  const rows = busiest.map((partition) => partitionRow(partition, ledgers));
  show("#partitions", ...digest(["Partition", "Mode", "Leader", "Height", "In flight"], rows));
}

/**
 * A table, which is cut short if it is long. The rows that need attention then come first.
 * @type {(headings: string[], rows: (Node | string)[][]) => HTMLElement[]}
 */
function digest(headings, rows) {
  if (rows.length <= ROWS_MAX) return [table(headings, rows)];
  /** @param {Node | string} cell */
  const isGood = (cell) => cell instanceof Element && (cell.matches(".good") || cell.querySelector(".good") !== null);
  const [troubled, sound] = [rows.filter((row) => !row.some(isGood)), rows.filter((row) => row.some(isGood))];
  const note = `These are ${ROWS_MAX} of ${figure(rows.length)}, of which ${figure(troubled.length)} need attention.`;
  return [table(headings, [...troubled, ...sound].slice(0, ROWS_MAX)), element("p", "muted", note)];
}

/** @type {(ledger: Ledger, name: string) => boolean} */
const has = (ledger, name) => ledger.validators.some((validator) => validator.name === name);

/** @type {(ledger: Ledger, ledgers: Ledger[]) => HTMLElement} */
function ledgerSummary(ledger, ledgers) {
  const count = ledger.validators.length;
  const facts = muted(`${count} ${count === 1 ? "validator" : "validators"} · set ${ledger.epoch}`);
  const heading = element("div", "spread", element("h3", "", ledger.name), facts, reach(ledger));
  return element("div", "ledger-summary", heading, weights(ledger, ledgers));
}

/** @param {Ledger} ledger */
function reach({ reachable_weight: reachable, weight, quorum }) {
  if (reachable === null) return badge("warn", "reach unknown");
  const share = `${Math.floor((100 * reachable) / weight)}% of weight reachable`;
  if (reachable < quorum) return badge("bad", `no quorum: ${share}`);
  return badge(reachable < weight ? "warn" : "good", share);
}

/**
 * A bar with a part for each validator. The unreachable come last, so the rest must pass the quorum's mark.
 * @type {(ledger: Ledger, ledgers: Ledger[]) => SVGElement}
 */
function weights(ledger, ledgers) {
  /** @param {Validator} validator */
  const kindOf = ({ name }) => {
    if (ledger.missing.includes(name)) return "missing";
    return ledgers.some((other) => other !== ledger && has(other, name)) ? "shared" : "own";
  };
  const parts = [];
  let x = 0;
  for (const kind of ["shared", "own", "missing"]) {
    for (const { name, region, weight } of ledger.validators.filter((validator) => kindOf(validator) === kind)) {
      const width = (100 * weight) / ledger.weight;
      const title = shape("title", {}, `${name}, ${region}, weight ${weight}`);
      parts.push(shape("rect", { class: kind, x, y: 15, width, height: 70 }, title));
      x += width;
    }
  }
  const mark = (100 * ledger.quorum) / ledger.weight;
  parts.push(shape("line", { class: "quorum", x1: mark, x2: mark, y1: 0, y2: 100 }));
  return drawing("weights", `The weights of ${ledger.name}'s validators`, parts);
}

/** @type {(ledgers: Ledger[], partitions: Partition[]) => (Node | string)[][]} */
function overlapRows(ledgers, partitions) {
  // Partitions differ during a handover, and the least margin is the one to know.
  const margins = partitions.flatMap((partition) => partition.margins).sort((a, b) => a.percent - b.percent);
  /** @type {(from: Ledger, to: Ledger) => Margin | undefined} */
  const least = (from, to) => margins.find(({ ledger, toward }) => ledger === from.name && toward === to.name);
  /** @type {(one: Ledger, other: Ledger) => (Node | string)[][]} */
  const rowIfPartners = (one, other) => {
    const both = [least(one, other), least(other, one)].filter((margin) => margin !== undefined);
    if (both.length === 0) return [];
    const shared = one.validators.filter(({ name }) => has(other, name)).length;
    const shares = both.map(({ ledger, percent }) => `${ledger} ${percent}%`).join(" · ");
    const state = both.every(({ connected }) => connected) ? badge("good", "connected") : badge("warn", "too little");
    return [[`${one.name} and ${other.name}`, figure(shared), shares, state]];
  };
  return ledgers.flatMap((one, index) => ledgers.slice(index + 1).flatMap((other) => rowIfPartners(one, other)));
}

/** @type {(partition: Partition, ledgers: Ledger[]) => (Node | string)[]} */
function partitionRow({ name, mode, ready, leader, sides, height, in_flight }, ledgers) {
  /** @type {(prefix: string, leader: string | null) => HTMLElement} */
  const led = (prefix, leader) => {
    const region = ledgers.flatMap((ledger) => ledger.validators).find(({ name }) => name === leader)?.region;
    return element("div", "", `${prefix}${leader ?? "none"} `, muted(region ?? ""));
  };
  const leaders = mode === "joint" ? [led("", leader)] : sides.map((side) => led(`${side.ledger}: `, side.leader));
  const own = ledgers.filter((ledger) => sides.some((side) => side.ledger === ledger.name));
  const dark = own.filter(lacksQuorum).map((ledger) => ledger.name);
  const isKnown = own.every((ledger) => ledger.reachable_weight !== null);
  const state = element("span", "badges");
  if (mode === "solo") state.append(badge("bad", mode));
  if (dark.length > 0) state.append(badge("bad", `no quorum in ${dark.join(", ")}`));
  else if (!isKnown) state.append(badge("warn", "unknown"));
  else if (!ready) state.append(badge("warn", "not ready"));
  else if (mode === "joint") state.append(badge("good", mode));
  return [name, state, element("div", "", ...leaders), figure(height), figure(in_flight)];
}
