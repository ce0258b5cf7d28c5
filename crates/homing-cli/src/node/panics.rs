//! A node that has lost a lasting task must not stay ready, so such a panic ends its process.
//!
//! A panic in one session or upload ends only that. Each role already watches its packet threads.

use std::{panic, process, thread};

/// The threads whose tasks last as long as the node, besides the one that runs it.
const LASTING: [&str; 6] = [
    "dispatch",
    "homing-dns",
    "homing-state",
    "ledger",
    "state",
    "store-watch",
];

pub fn end_the_process() {
    let (print, node) = (panic::take_hook(), thread::current().id());
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        let thread = thread::current();
        if thread.id() == node || thread.name().is_some_and(|it| LASTING.contains(&it)) {
            process::exit(2);
        }
    }));
}

#[cfg(test)]
mod tests {
    use std::env;

    use super::*;

    /// It runs itself as the process that panics.
    #[test]
    fn only_a_lasting_threads_panic_ends_the_process() {
        const THREAD: &str = "PANICKING_THREAD";
        if let Ok(name) = env::var(THREAD) {
            end_the_process();
            let thread = thread::Builder::new().name(name).spawn(|| panic!("a bug"));
            return assert!(thread.unwrap().join().is_err());
        }
        for (name, code) in [("dispatch", 2), ("store", 0), ("homing-worker-0", 0)] {
            let mut test = process::Command::new(env::current_exe().unwrap());
            let done = test.arg("node::panics::").env(THREAD, name).output();
            assert_eq!(done.unwrap().status.code(), Some(code), "{name}");
        }
    }
}
