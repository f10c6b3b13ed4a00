#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| chimera_fuzz::datagrams(input));
