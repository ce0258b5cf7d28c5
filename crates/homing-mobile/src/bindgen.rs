//! Writes the Kotlin or Swift sources for a built library.
//!
//! UniFFI's Kotlin drops the result of a call that is cancelled late, and Rust cannot see that. So
//! the Kotlin is mended here, with the code in `bindgen.kt`. Swift's calls cannot be cancelled.

use std::path::PathBuf;
use std::{env, fs, io};

/// For each class, the member that it gains and the calls that get new bodies. The body that
/// UniFFI wrote for a call stays, under its name with `Once`.
type Class = (&'static str, &'static str, &'static [[&'static str; 2]]);
const CLASSES: [Class; 2] = [
    (
        "StreamClient",
        "private val streams = Handover(isStream = false)",
        &[["acceptStream", "streams.take { acceptStreamOnce() }"]],
    ),
    (
        "ByteStream",
        "private val bytes = Handover(isStream = true)",
        &[
            ["read", "bytes.take { readOnce() }"],
            ["readable", "bytes.await { readableOnce() }"],
        ],
    ),
];

fn main() -> io::Result<()> {
    uniffi::uniffi_bindgen_main();
    let Some(file) = out_dir().map(|dir| dir.join("homing/homing_mobile.kt")) else {
        return Ok(());
    };
    match fs::read_to_string(&file) {
        Ok(source) if !source.contains("class Handover") => fs::write(&file, mend(source)),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

fn out_dir() -> Option<PathBuf> {
    let mut arguments = env::args();
    let rest = arguments.find_map(|argument| {
        let rest = (argument.strip_prefix("--out-dir")).or(argument.strip_prefix("-o"))?;
        Some(rest.strip_prefix('=').unwrap_or(rest).to_owned())
    })?;
    let dir = if rest.is_empty() {
        arguments.next()?
    } else {
        rest
    };
    Some(dir.into())
}

fn mend(mut source: String) -> String {
    let mut replace = |old: &str, new: &str| {
        let count = source.matches(old).count();
        assert_eq!(count, 1, "UniFFI's Kotlin has changed near {old}");
        source = source.replace(old, new);
    };
    replace(
        "import kotlinx.coroutines.suspendCancellableCoroutine",
        "import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.sync.withLock",
    );
    replace("suspendCancellableCoroutine<Byte>", "awaitPoll");
    replace(
        "<CancellableContinuation<Byte>>",
        "<kotlin.coroutines.Continuation<Byte>>",
    );
    // Any other exception would fail a cancelled coroutine's parent.
    replace(
        "} finally {\n        freeFunc(rustFuture)",
        "} catch (error: kotlin.Exception) {
        throwIfCancelled()
        throw error
    } finally {
        freeFunc(rustFuture)",
    );
    // It replaces the first `old` after the head of a class.
    let mut replace_in = |class: &str, old: &str, new: &str| {
        let head = source.find(&format!("open class {class}:"));
        let start = head.and_then(|head| Some(head + source[head..].find(old)?));
        let start = start.unwrap_or_else(|| panic!("UniFFI's Kotlin has changed near {old}"));
        source.replace_range(start..start + old.len(), new);
    };
    for (class, member, calls) in CLASSES {
        replace_in(class, "\n{", &format!("\n{{\n{member}\n"));
        for [call, body] in calls {
            let head = format!("override suspend fun `{call}`(");
            let new = format!("{head}) = {body}\n\n    private suspend fun `{call}Once`(");
            replace_in(class, &head, &new);
        }
    }
    source + include_str!("bindgen.kt")
}
