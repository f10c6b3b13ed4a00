//! A statement is the total of just the changes that a feed shows below its height. The bytes are those of `ops/FORMAT.md`.

use std::collections::BTreeMap;

use sha2::{Digest, Sha256};

use super::Sequence;
use crate::json::{Chain, Change, Hold, Kind, Statement};
use crate::keys::Write;
use crate::name::Name;
use crate::report::{Promise, Report};

/// The feed is of `chain`'s ledger, or else of an account.
pub fn check(feed: &Sequence<Change>, chain: Chain, account: Option<Name>, writes: &[Write], report: &mut Report) {
    let account = account.or(feed.items.first().map(|(change, _)| change.account));
    let mut pairs = BTreeMap::<_, Vec<(&Write, &Statement)>>::new();
    for write in
        writes.iter().filter(|write| write.op.op == Kind::Statement && write.chain.partition == chain.partition)
    {
        let Some(outcome) = write.outcome else { continue };
        let is_asked = |own: &&Statement| {
            own.ledger == write.op.ledger && write.op.account.or(write.account).is_none_or(|asked| asked == own.account)
        };
        let stated = outcome.statement.as_deref().filter(is_asked);
        report.require(Promise::TrueStatements, stated.is_some(), write.line, || {
            format!("{:?} has no statement of the ledger and the account that it asks for", write.op.key)
        });
        let is_shown =
            |own: &&Statement| chain.ledger.map_or(account == Some(own.account), |ledger| ledger == own.ledger);
        stated
            .filter(is_shown)
            .into_iter()
            .for_each(|own| pairs.entry((own.ledger, own.account)).or_default().push((write, own)));
    }
    let passed = feed.pages.iter().map(|(read, page, _)| page.passed(read.height)).max().unwrap_or(0);
    for ((ledger, account), mut all) in pairs {
        all.sort_by_key(|(write, _)| write.place);
        let own = feed.items.iter().map(|(change, _)| *change);
        let own = Vec::from_iter(own.filter(|change| change.account == account && concerns(change, ledger)));
        let (mut rest, mut earlier) = (&own[..], None::<&Statement>);
        for (write, stated) in all.into_iter().take_while(|(write, _)| write.place.height <= passed + 1) {
            let since =
                rest.split_off(..rest.partition_point(|change| change.height < write.place.height)).unwrap_or_default();
            let (count, hash) = earlier.map_or((0, vec![0; 32]), |own| (own.count, bytes_of(&own.hash)));
            if earlier.replace(stated).is_none() && stated.count < since.len() as u64 {
                report.cannot_judge("first statements of feeds that may be older than rules 4");
                continue;
            }
            let hash = since
                .chunk_by(|one, other| one.height == other.height)
                .fold(hash, |hash, block| add(&hash, block, ledger));
            let is_right = (stated.count, bytes_of(&stated.hash)) == (count + since.len() as u64, hash);
            report.require(Promise::TrueStatements, is_right, write.line, || {
                format!(
                    "{:?} is not the total after the {} changes that a feed has since the last",
                    write.op.key,
                    since.len()
                )
            });
        }
    }
}

fn concerns(change: &Change, ledger: Name) -> bool {
    match &change.amended {
        _ if change.intent.is_some() => false,
        Some(amended) => amended.ledger == Some(ledger),
        None => change.released.as_ref().unwrap_or(&change.holds).iter().any(|hold| hold.ledger == ledger),
    }
}

fn bytes_of(digits: &str) -> Vec<u8> {
    hex::decode(digits).unwrap_or_default()
}

fn add(hash: &[u8], block: &[&Change], ledger: Name) -> Vec<u8> {
    let lines = Vec::from_iter(block.iter().flat_map(|change| line(change, ledger)));
    Sha256::digest([&sized("chimera/4/statement"), hash, &block[0].height.to_le_bytes(), &sized(lines)].concat())
        .to_vec()
}

fn line(change: &Change, ledger: Name) -> Vec<u8> {
    let [holds, released] = [&change.holds[..], change.released.as_deref().unwrap_or_default()]
        .map(|all| all.iter().filter(move |hold| hold.ledger == ledger));
    let notes =
        change.legs.iter().filter(|note| holds.clone().chain(released.clone()).any(|hold| hold.leg == note.leg));
    let text = |given: &Option<Box<str>>| optional(given.as_deref().map(sized));
    let hash = |given: &Option<Box<str>>| optional(given.as_deref().map(bytes_of));
    let details = [
        hash(&change.terms),
        listed(released.clone().map(held)),
        listed(notes.map(|note| [vec![note.leg as u8], text(&note.mark), hash(&note.terms)].concat())),
        optional(change.amended.as_ref().map(|own| [vec![own.leg as u8, own.waive.into()], text(&own.mark)].concat())),
        optional(change.revoked_by.map(|by| vec![(by == ledger).into()])),
        text(&change.reason),
        optional(change.extended_to_ms.map(|ms| ms.to_le_bytes().into())),
    ];
    let details = Some(details.concat()).filter(|bytes| bytes.iter().any(|&byte| byte != 0));
    const STATES: [&str; 9] =
        ["booked", "cancelled", "refused", "pending", "unknown", "held", "expired", "replaced", "revoked"];
    let state = STATES.iter().take_while(|&&state| state != change.state.as_str()).count() as u8;
    let (key, holds) = (key(&change.booking[change.qualifier..]), holds.flat_map(held).collect());
    [key, vec![state], var(change.time_ms.unwrap_or(0)), holds, vec![u8::MAX], optional(details)].concat()
}

fn key(text: &str) -> Vec<u8> {
    let has_shape = text.split('-').map(str::len).eq([8, 4, 4, 4, 12]) && text == text.to_lowercase();
    match hex::decode(text.replace('-', "")) {
        Ok(uuid) if has_shape => [vec![0], uuid].concat(),
        _ => [&[text.len() as u8], text.as_bytes()].concat(),
    }
}

fn held(hold: &Hold) -> Vec<u8> {
    let pool = Sha256::digest(format!("chimera/1/pool{}", hold.pool.as_str()))[..16].to_vec();
    let runs = hold.units.chunk_by(|one, next| one.checked_add(1) == Some(*next));
    let runs = Vec::from_iter(runs.map(|run| [var(run[0].into()), var(run.len() as u64 - 1)].concat()));
    [vec![hold.leg as u8], pool, var(runs.len() as u64), runs.concat()].concat()
}

fn var(number: u64) -> Vec<u8> {
    if number < 0x80 { vec![number as u8] } else { [vec![number as u8 | 0x80], var(number >> 7)].concat() }
}

fn sized(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    [&(bytes.as_ref().len() as u32).to_le_bytes(), bytes.as_ref()].concat()
}

fn listed(items: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    let items = Vec::from_iter(items);
    [(items.len() as u32).to_le_bytes().into(), items.concat()].concat()
}

fn optional(bytes: Option<Vec<u8>>) -> Vec<u8> {
    bytes.map_or(vec![0], |bytes| [vec![1], bytes].concat())
}
