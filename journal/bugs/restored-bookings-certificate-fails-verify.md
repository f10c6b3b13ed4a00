# `verify --current` rejected the certificate of a restored booking

**Found by** a tester (a model), with `restored-bookings-certificate-fails-verify`.

**Cause.** A recovery ends the epoch below the lost blocks. With the new sets at hand, their signers are no quorum at that height.

**Fix.** If the certificate would verify but for that, `--fetch` and `--current` ask the network, and pass it only if the booking stands with the same units. Keys of that set could sign a false past at lower heights anyway, so this trusts them no more than before.

**What stays.** With `--sets` alone, and in the libraries, nothing tells a restored booking from a lost one, so both are rejected. So is one that has ended since.

**Cost.** `--fetch` then needs the account's token.

**Test.** `the_first_certificate_of_a_restored_booking_verifies_on_the_networks_word` in `chimera/tests/service/recovery/late.rs`.
