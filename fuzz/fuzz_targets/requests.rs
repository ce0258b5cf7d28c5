//! A driver's HTTP: no bytes panic, and rewriting what was rewritten changes nothing but the name.
#![no_main]

use homing_gateway::{Pulled, Rewriter};

fn rewrite(bytes: &[u8], step: usize, name: &str) -> (Rewriter, Vec<u8>) {
    let vouched = [("homing-driver".parse().unwrap(), name.parse().unwrap())];
    let (mut rewriter, mut out) = (Rewriter::default(), Vec::new());
    for chunk in bytes.chunks(step) {
        rewriter.push(chunk.to_vec());
        loop {
            match rewriter.pull(&vouched, None) {
                Ok(Pulled::Bytes(bytes)) => out.extend(bytes),
                Ok(Pulled::NeedsInput) => break,
                Ok(Pulled::NeedsAnswer | Pulled::NeedsConnection) | Err(_) => {
                    return (rewriter, out);
                }
            }
        }
    }
    (rewriter, out)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let step = 1 + bytes.len() % 64;
    let answer = |rewriter: &mut Rewriter| {
        (bytes.chunks(step)).for_each(|it| rewriter.note_answer(&mut it.to_vec()));
    };
    let (mut rewriter, _) = rewrite(
        &[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", bytes].concat(),
        step,
        "ann",
    );
    answer(&mut rewriter);

    for start in [
        "PUT / HTTP/1.1\r\n",
        "PUT / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n",
    ] {
        let (mut rewriter, once) = rewrite(&[start.as_bytes(), bytes].concat(), step, "ann");
        let (_, renamed) = rewrite(&once, 1000, "bob");
        assert_eq!(rewrite(&renamed, 1000, "ann").1, once);
        rewriter.note_answer(&mut b"HTTP/1.1 ".to_vec());
        answer(&mut rewriter);
    }
});
