//! Encrypts one direction of a link's packets, under keys that come from the connection's TLS session.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::link::{HEADER_BYTES, TAG_BYTES, number_of};

/// A key serves 2^23 packets, which is AES-GCM's limit by RFC 9001, section 6.6.
const PHASE_BITS: u32 = 23;

/// Names a link on the wire, so that the listening port can tell whose packet it has.
pub(crate) type LinkId = [u8; 8];

pub(crate) struct Cipher {
    id: LinkId,
    secret: [u8; 32],
    phase: u64,
    key: LessSafeKey,
}

impl Cipher {
    /// For the packets that the dialer sends, or those that it receives.
    pub fn new(session: &[u8; 32], from_dialer: bool) -> Cipher {
        let secret = derive(session, if from_dialer { b"dialer" } else { b"listener" });
        Cipher { id: derive(session, b"id"), secret, phase: 0, key: key_of(&secret, 0) }
    }

    pub fn id(&self) -> LinkId {
        self.id
    }

    /// Fills in the id and the tag. No number may be sealed twice.
    pub fn seal(&mut self, packet: &mut [u8]) {
        let number = number_of(packet).expect("a whole header");
        if number >> PHASE_BITS != self.phase {
            (self.phase, self.key) = (number >> PHASE_BITS, key_of(&self.secret, number >> PHASE_BITS));
        }
        packet[..self.id.len()].copy_from_slice(&self.id);
        let (header, rest) = packet.split_at_mut(HEADER_BYTES);
        let (chunks, tag) = rest.split_at_mut(rest.len() - TAG_BYTES);
        let sealed = self.key.seal_in_place_separate_tag(nonce(number), Aad::from(header), chunks);
        tag.copy_from_slice(sealed.expect("a packet is short enough").as_ref());
    }

    /// The number and the chunks of a packet that is authentic. It may be a replay.
    pub fn open<'a>(&mut self, packet: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let number = number_of(packet).filter(|_| packet.starts_with(&self.id))?;
        let (header, sealed) = packet.split_at_mut(HEADER_BYTES);
        let phase = number >> PHASE_BITS;
        let other = (phase != self.phase).then(|| key_of(&self.secret, phase));
        let chunks =
            other.as_ref().unwrap_or(&self.key).open_in_place(nonce(number), Aad::from(header), sealed).ok()?;
        if let Some(key) = other.filter(|_| phase > self.phase) {
            (self.phase, self.key) = (phase, key);
        }
        Some((number, chunks))
    }
}

fn derive<const N: usize>(secret: &[u8; 32], label: &[u8]) -> [u8; N] {
    *blake3::keyed_hash(secret, label).as_bytes().first_chunk().expect("at most 32 bytes")
}

fn key_of(secret: &[u8; 32], phase: u64) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &derive::<16>(secret, &phase.to_le_bytes())).expect("16 bytes"))
}

fn nonce(number: u64) -> Nonce {
    Nonce::assume_unique_for_key(std::array::from_fn(|i| number.to_le_bytes().get(i).copied().unwrap_or(0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sealed(cipher: &mut Cipher, number: u64) -> Vec<u8> {
        let mut packet = [&[0; 8][..], &number.to_le_bytes(), b"chunks", &[0; TAG_BYTES]].concat();
        cipher.seal(&mut packet);
        packet
    }

    #[test]
    fn packets_open_in_any_order_across_a_change_of_key() {
        let (mut sealing, mut opening) = (Cipher::new(&[1; 32], true), Cipher::new(&[1; 32], true));
        let numbers = [0, (1 << PHASE_BITS) - 1, 1 << PHASE_BITS, 5 << PHASE_BITS];
        let packets = numbers.map(|number| sealed(&mut sealing, number));
        for place in [0, 2, 1, 3] {
            assert!(!packets[place].windows(6).any(|bytes| bytes == b"chunks"));
            assert_eq!(opening.open(&mut packets[place].clone()), Some((numbers[place], &b"chunks"[..])));
        }
    }

    #[test]
    fn a_packet_that_is_changed_cut_short_reflected_or_of_another_session_stays_shut() {
        let packet = sealed(&mut Cipher::new(&[1; 32], true), 7);
        let mut opening = Cipher::new(&[1; 32], true);
        for place in 0..packet.len() {
            let mut changed = packet.clone();
            changed[place] ^= 1;
            assert_eq!(opening.open(&mut changed), None);
            assert_eq!(opening.open(&mut packet.clone()[..place]), None);
        }
        assert_eq!(Cipher::new(&[1; 32], false).open(&mut packet.clone()), None);
        assert_eq!(Cipher::new(&[2; 32], true).open(&mut packet.clone()), None);
    }
}
