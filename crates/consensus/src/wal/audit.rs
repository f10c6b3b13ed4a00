//! Looks through a log and its snapshot for damage, while no replica runs on it.

use chimera_types::{Disk, SetId};

use super::{OpenError, Survey, Wal};

#[derive(Debug)]
pub struct Audit {
    /// The stretches of the log that are damaged or missing, and haven't been repaired.
    pub gaps: usize,
    /// The same for the pieces of the snapshot that a start begins with.
    pub pieces: usize,
    /// The sets of that snapshot. The blocks after it need every handover since.
    pub anchors: Vec<SetId>,
    /// The first sets of an opened partition's sides.
    pub openings: Vec<SetId>,
}

impl Audit {
    /// Reads and checks every piece.
    pub fn of(disk: &mut impl Disk) -> Result<Audit, OpenError> {
        let survey = Survey::of(disk)?;
        let base = survey.bases().next();
        let handovers = survey.handovers.iter().chain(survey.steps.iter().map(|step| &step.handover));
        let audit = Audit {
            openings: handovers.filter(|handover| handover.is_opening()).map(|opening| opening.set.id).collect(),
            gaps: Wal::new(survey.repaired.clone()).note_gaps(survey.gaps.clone()).len(),
            pieces: base.iter().flat_map(|base| &base.pieces).filter(|piece| disk.piece(piece).is_none()).count(),
            anchors: base.map_or(Vec::new(), |base| base.header.draft.sets()),
        };
        disk.check().map(|()| audit).map_err(OpenError::Unread)
    }
}
