//! Admission and execution of entries that an admitted key has signed, in joint, solo and merge blocks.

use chimera_inventory::View;
use chimera_ops::{Batch, Operation, Request};
use chimera_types::*;

use crate::harness::*;
use crate::operations::bent_example;
use crate::tape::Tape;
use crate::{bend, forge};

const STEPS_MAX: usize = 24;
const PARTITIONS: [&str; 3] = ["hotel+rail", "hotel", "air+hotel"];

pub fn entries(input: &[u8]) {
    let tape = &mut Tape(input);
    let mut world = World::new(tape.pick(&[u64::MAX, 1]));
    world.stock("hotel", "room", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    for _ in 0..STEPS_MAX {
        if tape.is_over() {
            break;
        }
        let drawn = if tape.below(4) > 0 { draw_batch(&mut world, tape) } else { draw_import(&mut world, tape) };
        let Some((partition, mut entry)) = drawn else { continue };
        let chain = &mut world.chains[partition.index()];
        (0..tape.pick(&[0, 0, 1, 1, 2, 3])).for_each(|_| bend_entry(&mut entry, partition, tape));
        chain.time_ms += tape.pick(&[0, 0, 2_000, 8 * 86_400_000]);
        order(chain, entry, tape);
    }
}

fn draw_batch(world: &mut World, tape: &mut Tape) -> Option<(PartitionId, Entry)> {
    let json = bent_example(tape);
    let op = Request::from_value(json.clone()).ok()?.op;
    let chain = &world.chains[op.partition(&NETWORK).ok()?.index()];
    if let Operation::Search(search) = &op {
        chain.app.search(View::Decided, NETWORK.ledger_named(&search.ledger)?, search);
    }
    op.compile(&NETWORK, salt(&op)).ok()?;
    Some((chain.id, chain.batch(&[json])))
}

fn draw_import(world: &mut World, tape: &mut Tape) -> Option<(PartitionId, Entry)> {
    let (from, to) = (tape.pick(&PARTITIONS), tape.pick(&PARTITIONS));
    let mut entries = world.imports(HOTEL, from, to);
    entries.extend(world.chain("hotel").sets.history().into_iter().map(Entry::Handover));
    Some((world.chain(to).id, tape.any(&entries)?.clone()))
}

/// Changes an entry's bytes, and signs it again if it is still a batch.
pub fn bend_entry(entry: &mut Entry, partition: PartitionId, tape: &mut Tape) {
    let Entry::Application(original) = entry else { return forge::bend_encoded(entry, tape) };
    // A batch's tag, signature, signer and link to the batch before.
    let (head, body) = original.split_at(original.len().min(tape.pick(&[129, 129, 129, 0])));
    let mut body = body.to_vec();
    bend::bytes(&mut body, tape);
    let mut bytes = [head, &body].concat();
    if let Some(batch) = Batch::open(&NETWORK, partition, &bytes)
        && let Some(signer) = forge::secret_of(&batch.head.signer)
    {
        let signature = Scheme::Simulated.sign(signer, &batch.digest());
        bytes[1..65].copy_from_slice(&signature.0);
    }
    *original = bytes.into();
}

/// An entry that was admitted must execute. Any other may be refused.
fn order(chain: &mut Chain, entry: Entry, tape: &mut Tape) {
    let (admission, ledgers) = (chain.app.admit(&entry), chain.ledgers());
    let solo = admission.is_ok_and(|admission| admission.owner == Some(HOTEL)) && ledgers.len() > 1 && tape.flag();
    if !solo && ledgers.iter().any(|ledger| chain.tips[ledger] != chain.tips[&ledgers[0]]) {
        chain.commit(Vec::new());
        chain.commit(Vec::new());
    }
    let copies =
        if admission.is_ok_and(|admission| admission.work < BLOCK_WORK_MAX / 2) { tape.pick(&[1, 1, 2]) } else { 1 };
    let on = if solo { &[HOTEL][..] } else { &ledgers };
    let block = match chain.try_extend(on, vec![entry; copies]) {
        Ok(block) => block,
        Err(problem) => return assert!(admission.is_err(), "an admitted entry made a block invalid: {problem}"),
    };
    let receipts = chain.app.receipts(&block).unwrap();
    (0..).map_while(|command| receipts.receipt(0, command)).for_each(drop);
    chain.decide(on, block);
    if !solo && tape.flag() {
        chain.settled = chain.height(&block);
        chain.app.prune(&block);
    }
    chain.pool(HOTEL, "room");
    chain.state(tape.pick(&["trip", "hold", "swap"]));
    if let Some(pieces) = chain.snapshots.remove(&block) {
        let header = &chain.blocks[&block].header;
        inventory(chain.id, 2, 1).restore(header, &mut pieces.into_iter()).expect("a snapshot can be restored");
    }
}
