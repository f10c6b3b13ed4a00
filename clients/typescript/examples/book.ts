// Stocks a seat and a room on a localnet, books both as one bundle, reads the booking, changes it and cancels it.
//
// npm run build && node dist/examples/book.js DIR [LEDGER]
//
// The seat is that ledger's, by default rail's. It may have joined since the genesis.

import { createHash, randomBytes, randomUUID } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { Client, type Leg, OfferSigner, reconcile } from "chimera-client";

const localnet = JSON.parse(readFileSync(`${process.argv[2]}/localnet.json`, "utf8"));
const genesis = JSON.parse(readFileSync(localnet.genesis, "utf8"));
const joined = join(dirname(localnet.genesis), "charters.json");
const charters = existsSync(joined) ? JSON.parse(readFileSync(joined, "utf8")) : [];
const gateways: string[] = localnet.gateways.map((gateway: { url: string }) => gateway.url);

function operatorOf(ledger: string): Client {
  // Where there are several marketplaces, each operator has its own gateway.
  const own = localnet.operator_gateways?.[ledger];
  const token = localnet.operator_tokens[ledger];
  return new Client({ genesis, charters, gateways: own ? [own.url] : gateways, token });
}

const carrier = process.argv[3] ?? "rail";
const [key, partition] = [randomUUID(), [carrier, "hotel"].sort().join("+")];
const legs: Leg[] = [];
for (const [ledger, pool] of Object.entries({ [carrier]: `Wien-Graz/${key}`, hotel: `Graz/Double/${key}` })) {
  const operator = operatorOf(ledger);
  await operator.send({ op: "stock", key, ledger, pool, units: "0-9", partition });
  legs.push({ ledger, pools: [pool], count: 1 });
}

// The hotel sells this room only on its own terms. Its pricing service signs an offer, and the marketplace attaches that.
const hotel = operatorOf("hotel");
const signer = new OfferSigner(hotel.verifier, randomBytes(32).toString("hex"));
const option = { ledger: "hotel", pools: [`Graz/Double/${key}`], count: 1 };
const rules = { offer_keys: [signer.identity] };
await hotel.send({ op: "set_rules", key: `rules-${key}`, ledger: "hotel", pools: option.pools, rules });
const terms = createHash("sha256").update("EUR 120, with breakfast").digest("hex");
const quote = { partition, account: "marketplace", key, leg: 1, option, terms, expires_ms: Date.now() + 600_000 };
legs[1] = { ...option, offer: signer.sign(quote) };

const client = new Client({ genesis, charters, gateways, token: localnet.token });
const start = await client.send({ op: "feed", partition, cursor: "now" });
if (start.status !== "ok" || !start.next) throw new Error(`no feed: ${JSON.stringify(start)}`);
const opening = await client.send({ op: "statement", key: `opening-${key}`, partition, ledger: "hotel" });

const options = legs.map(({ ledger, pools = [] }) => ({ ledger, pools, count: 1 }));
const checked = await client.send({ op: "check", partition, options });
const areFree = checked.status === "ok" && checked.options?.every(({ available }) => available);
if (!areFree) throw new Error(`not free: ${JSON.stringify(checked)}`);

const booked = await client.send({ op: "book", key, traveler: "t-204", legs });
if (booked.status !== "committed") throw new Error(`not booked: ${JSON.stringify(booked)}`);
for (const hold of booked.holds ?? []) console.log("booked and verified:", hold.pool, hold.units);

// A local read is fast, and still includes the booking, because the client carries its token.
const seen = await client.send({ op: "read_booking", booking: key, consistency: "local" });
if (seen.status !== "ok") throw new Error(`not read: ${JSON.stringify(seen)}`);
console.log("state:", seen.booking?.state);

// The traveler takes seat 7, and keeps the room, which is leg 1. Paying takes longer than the hold's first minute.
const change = `change-${key}`;
const wanted: Leg[] = [
  { ledger: carrier, pools: [`Wien-Graz/${key}`], units: [7] },
  { ledger: "hotel", keep: 1 },
];
const conditions = { hold_ms: 60_000, on_revoke: "leg" } as const;
const changed = await client.send({ op: "book", key: change, replaces: key, ...conditions, legs: wanted });
if (changed.status !== "committed") throw new Error(`not changed: ${JSON.stringify(changed)}`);
const longer = await client.send({ op: "extend", key: `wait-${key}`, partition, booking: change, hold_ms: 600_000 });
if (longer.status !== "committed") throw new Error(`not extended: ${JSON.stringify(longer)}`);
await client.send({ op: "confirm", key: `pay-${key}`, partition, booking: change });

// The carrier moves its own leg to seat 9.
const amended = await operatorOf(carrier).send({
  op: "amend",
  key: `reseat-${key}`,
  ledger: carrier,
  partition,
  account: "marketplace",
  booking: change,
  leg: 0,
  to: { pools: [`Wien-Graz/${key}`], units: [9] },
  reason: "broken seat",
});
if (amended.status !== "committed") throw new Error(`not reseated: ${JSON.stringify(amended)}`);

const proof = await client.send({ op: "attest", key: `proof-${key}`, partition, booking: change });
if (proof.status !== "committed") throw new Error(`not attested: ${JSON.stringify(proof)}`);

// The traveler flies instead. The flight is booked in the airline's own partition, and the seat is released.
const flight = `SK88/${key}`;
await operatorOf("air").send({ op: "stock", key, ledger: "air", pool: flight, units: "0-9", partition: "air" });
const byAir: Leg[] = [
  { ledger: "hotel", keep: 1 },
  { ledger: "air", pools: [flight], count: 1 },
];
const replaces = { partition, booking: change };
const flown = await client.send({ op: "book", key: `fly-${key}`, replaces, legs: byAir });
if (flown.status !== "committed" || !flown.replaced?.holds) throw new Error(`no flight: ${JSON.stringify(flown)}`);
console.log("flies on:", flown.holds, "and no longer has:", flown.replaced.holds);

const cancelled = await client.send({ op: "cancel", key: `undo-${key}`, partition, booking: change });
if (cancelled.status !== "committed") throw new Error(`not cancelled: ${JSON.stringify(cancelled)}`);
console.log("cancelled:", cancelled.effect);

// The hotel can bill from its own feed, which adds up to the same statements.
const closing = await client.send({ op: "statement", key: `closing-${key}`, partition, ledger: "hotel" });
const page = await client.send({ op: "feed", partition, cursor: start.next });
if (page.status !== "ok") throw new Error(`no feed: ${JSON.stringify(page)}`);
reconcile(closing, page.changes ?? [], opening, { ownFeed: true });

// The hotel also sells its suites elsewhere, so it sends a count of them. One that comes late changes nothing.
const pool = `Graz/Suite/${key}`;
const suites = { ledger: "hotel", pools: [pool] };
await hotel.send({ op: "set_rules", key: `share-${key}`, ...suites, rules: { shared: true }, create: true });
await hotel.send({ op: "set_capacity", key: `8-${key}`, ...suites, units: 1, version: 8 });
const late = await hotel.send({ op: "set_capacity", key: `7-${key}`, ...suites, units: 5, version: 7 });
const two = await client.send({ op: "book", key: `two-${key}`, legs: [{ ...suites, count: 2 }] });
if (late.status !== "refused" || two.status !== "refused") throw new Error("the count doesn't bind");
const suite = await client.send({ op: "read_pool", partition: "hotel", ledger: "hotel", pool });
if (suite.status !== "ok" || !suite.capacity) throw new Error(`no count: ${JSON.stringify(suite)}`);
console.log("suites:", suite.capacity.units);
