//! Replays the kept inputs: one a line in hexadecimal, and `#` before a comment.

fn replay(inputs: &str, target: fn(&[u8])) {
    let inputs: Vec<_> = inputs.lines().filter(|line| !line.starts_with('#')).collect();
    assert!(!inputs.is_empty());
    for input in inputs {
        println!("{input}");
        target(&hex::decode(input).unwrap());
    }
}

macro_rules! targets {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            replay(include_str!(concat!("../seeds/", stringify!($name), ".hex")), chimera_fuzz::$name);
        }
    )*};
}

targets!(peers entries operations certificates log datagrams);
