# Lost units of shared pools passed as "not judged"

Since idle units go home by themselves, the checker judges a shared pool's last reads after 60 s, and not 40 s. But
`chimera-faults` stops reading after 42 s, so it could no longer find a lost or doubled unit. It now fails by itself unless
one of its rounds of reads shows each unit once.

The checker also waited for a booking's certain end, which a cancelled leg or a revocation never gave it. One of those
therefore ended the census of its pool for good. It now goes by when each hold was known to be released.
