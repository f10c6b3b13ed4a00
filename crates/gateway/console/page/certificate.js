// Shows a certificate, and how to verify it.

/** @import {Api, Certificate, Outcome} from "./api.js" */
import { element, muted } from "./dom.js";

/** @type {(name: string, text: string) => HTMLElement} */
function download(name, text) {
  const href = `data:application/json,${encodeURIComponent(text)}`;
  return Object.assign(element("a", "", `Save ${name}`), { href, download: name });
}

/** @type {(text: string) => string} */
const shellWord = (text) => (/^[\w.-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);

/**
 * The handovers are fetched after the outcome, so they have every set that it names.
 * @type {(api: Api, outcome: Outcome, certificate: Certificate, text: string) => Promise<HTMLElement[]>}
 */
export async function certificateView(api, { partition = "", height, index, assurance }, certificate, text) {
  const { block, operation, author, proof } = certificate;
  const facts = {
    Place: `${partition}, height ${height}, index ${index}`,
    Assurance: assurance ?? "",
    Block: element("code", "", block),
    Operation: element("code", "", operation),
    Signature: element("code", "", proof.quorums.map(({ signature }) => signature).join(" ")),
  };
  const list = Object.entries(facts).flatMap(([name, fact]) => [element("dt", "", name), element("dd", "", fact)]);
  const sets = await api.sets(partition).then(
    (handovers) => download("sets.json", handovers),
    () => muted("For sets.json, run chimera validators history."),
  );
  const account = author.account === undefined ? "" : `--account=${shellWord(author.account)} `;
  const command = `chimera verify --genesis genesis.json --sets sets.json ${account}outcome.json`;
  const json = element("pre", "", JSON.stringify(JSON.parse(text), null, 2));
  return [
    element("p", "spread", element("b", "", "Certificate"), download("outcome.json", text), sets),
    element("dl", "", ...list),
    element("details", "", element("summary", "", "JSON"), json),
    element("p", "muted", "This page does not check the signature. To do so offline, save both files and run:"),
    element("code", "command", command),
    element("p", "muted", "For a ledger that joined later, keep your charters.json beside the genesis."),
  ];
}
