//! What later blocks show of a booking, for [the rule on late evidence](super::late).

/// Whatever is lost and older than one of these times gives way.
#[derive(Clone, Copy, Default)]
pub struct Later {
    /// It was confirmed, extended, amended or replaced.
    pub used_ms: u64,
    /// The same, in the kept blocks.
    pub kept_ms: u64,
    /// The kept blocks have changed it in any way.
    pub changed_ms: u64,
    /// A gateway has recorded it or its confirmation. What a recovery has restored is recorded later than it was made.
    pub recorded_ms: u64,
    /// A cancel has found it expired.
    pub is_given_up: bool,
    /// It is a lost replacement whose original was used or changed since.
    pub gives_way: bool,
}

impl Later {
    pub fn note_use(&mut self, time_ms: u64) {
        self.used_ms = self.used_ms.max(time_ms);
    }

    pub fn note_record(&mut self, time_ms: u64) {
        self.recorded_ms = self.recorded_ms.max(time_ms);
    }

    /// The last time at which it is shown to have stood.
    pub fn stood_ms(&self) -> u64 {
        self.used_ms.max(self.changed_ms).max(self.recorded_ms)
    }
}
