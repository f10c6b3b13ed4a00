//! Which opened partitions a recovery takes in: those that the kept base chain lists, and those that only others can show.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, ensure};
use chimera_consensus::Anchor;
use chimera_consensus::witnesses::is_quorum;
use chimera_gateway::ValidatorConfig;
use chimera_inventory::Census;
use chimera_node::Shown;
use chimera_types::{LedgerId, PartitionId, SetId, ValidatorSet};

use super::evidence::Source;
use super::plan::{LACKS_CHARTER, Part};

/// Asks every ledger, and reads this stopped validator's disk and the sources. Also returns the ledgers that haven't told.
pub fn collect(config: &Path, ledger: LedgerId, sources: &[Source]) -> Result<(Shown, BTreeSet<LedgerId>)> {
    let config = ValidatorConfig::read(config)?.node;
    let mut shown = Shown::new(&config, ledger)?;
    // An opening counts only once its ledger's base handovers are known.
    shown.read_lineages(&config.data_dir)?;
    sources.iter().try_for_each(|source| source.show_lineages(&mut shown))?;
    let silent = shown.ask_around()?;
    if config.data_dir.exists() {
        shown.read_disk(&config.data_dir)?;
    }
    sources.iter().try_for_each(|source| source.show_sides(&mut shown))?;
    Ok((shown, silent))
}

/// Each side with its first set. `base` is the census of the base chain's anchor.
pub fn due(shown: &Shown, anchor: &Anchor, base: &Census) -> BTreeMap<PartitionId, SetId> {
    // No lost block was of an earlier epoch, so the leaked keys of one can't add a side that nobody could sign for.
    let oldest = base.set.id.epoch.saturating_sub((anchor.sure < anchor.height).into());
    shown.sides().filter(|(_, first)| first.epoch >= oldest).chain(base.sides()).collect()
}

/// Has the present set open the sides that an earlier recovery has lost, so that evidence can bring their bookings back.
pub fn open_lost_ones(shown: &mut Shown, part: &Part, base: &Census) {
    let due = due(shown, &part.anchor, base);
    let lost = Vec::from_iter(shown.sides().map(|(side, _)| side).filter(|side| !due.contains_key(side)));
    lost.into_iter().for_each(|side| shown.open_anew(side, part.set.id));
}

/// The sides that an earlier recovery has missed, and whose chains a partner still has. Each is taken in under its old
/// opening, with all of its bundles, provided that the validators who remain can sign for that.
pub fn missed(shown: &Shown, part: &Part, base: &Census) -> BTreeMap<PartitionId, SetId> {
    let can_sign = |set: &ValidatorSet| is_quorum(set, |validator| part.set.weight_of(validator) > 0);
    let is_missed = |&(side, first): &(PartitionId, SetId)| {
        (shown.is_run_by_partner(side) && base.sides().all(|(own, _)| own != side))
            && shown.lineages.get(&shown.network, first).is_some_and(|set| can_sign(&set))
    };
    shown.sides().filter(is_missed).collect()
}

/// `needed` are the ledgers that may share a side with this one, and have bundles there of which nobody else knows.
pub fn ensure_partners_have_told(
    shown: &Shown,
    (needed, silent): (BTreeSet<LedgerId>, &BTreeSet<LedgerId>),
    without: &[String],
) -> Result<()> {
    ensure!(
        needed.iter().all(|&partner| shown.network.find_ledger(partner).is_some()),
        "the ledger has {LACKS_CHARTER}"
    );
    let partners = needed.intersection(silent).filter(|&&partner| partner != shown.ledger);
    let names = partners.map(|&partner| shown.network.ledger(partner).name.clone());
    let names = Vec::from_iter(names.filter(|name| !without.contains(name))).join(", ");
    ensure!(
        names.is_empty(),
        "no quorum of these ledgers says which partitions it shares with this one, and lost blocks may have sold units \
         there: {names}. Start their validators, or give a gateway's data directory as --evidence if those are all new. To \
         lose such bundles, and perhaps all new ones with that partner, name the ledger with --without"
    );
    Ok(())
}
