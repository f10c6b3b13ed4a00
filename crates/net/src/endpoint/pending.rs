//! The sockets that await a turn. Every message passes through such a list, so it keeps its memory.

pub(super) struct Pending<T> {
    waiting: Vec<T>,
    /// The rest of the present round, last first.
    round: Vec<T>,
}

impl<T: Ord> Pending<T> {
    pub fn new() -> Pending<T> {
        Pending { waiting: Vec::new(), round: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn insert(&mut self, socket: T) {
        if self.waiting.last() != Some(&socket) {
            self.waiting.push(socket);
        }
    }

    pub fn extend(&mut self, sockets: impl IntoIterator<Item = T>) {
        sockets.into_iter().for_each(|socket| self.insert(socket));
    }

    /// A round has each that is waiting now once, in ascending order. Those that come during it wait for the next.
    pub fn begin_round(&mut self) {
        self.round.append(&mut self.waiting);
        self.round.sort_unstable_by(|a, b| b.cmp(a));
        self.round.dedup();
    }

    pub fn next_in_round(&mut self) -> Option<T> {
        self.round.pop()
    }
}
