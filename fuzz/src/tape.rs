//! Reads a fuzzer's bytes as a series of choices. Past the end every byte is 0.

pub struct Tape<'a>(pub &'a [u8]);

impl<'a> Tape<'a> {
    pub fn is_over(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn flag(&mut self) -> bool {
        self.byte() % 2 == 1
    }

    pub fn below(&mut self, bound: usize) -> usize {
        let high = if bound > 256 { usize::from(self.byte()) << 8 } else { 0 };
        (high | usize::from(self.byte())) % bound.max(1)
    }

    pub fn any<'b, T>(&mut self, items: &'b [T]) -> Option<&'b T> {
        items.get(self.below(items.len()))
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        self.any(items).expect("there is a choice").clone()
    }

    pub fn bytes(&mut self, most: usize) -> &'a [u8] {
        let length = self.below(most + 1).min(self.0.len());
        self.0.split_off(..length).unwrap_or_default()
    }

    /// A number near `old`, or near a limit.
    pub fn number(&mut self, old: u64) -> u64 {
        let small = u64::from(self.byte());
        match self.below(6) {
            0 => old.wrapping_add(1),
            1 => old.wrapping_sub(1),
            2 => small % 4,
            3 => old.wrapping_add(small),
            4 => u64::MAX - small % 4,
            _ => (1u64 << (small % 64)) - small / 64 % 2,
        }
    }
}
