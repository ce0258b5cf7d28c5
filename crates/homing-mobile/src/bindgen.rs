//! Writes the Kotlin or Swift sources for a built library.
//!
//! UniFFI's Kotlin drops the result of a call that is cancelled late, and Rust cannot see that. So
//! the Kotlin is mended here, with the code in `bindgen.kt`. Swift's calls cannot be cancelled.

use std::path::PathBuf;
use std::{env, fs, io};

/// The calls whose results cannot be had again.
const TAKING_CALLS: [&str; 4] = ["read", "acceptStream", "nextUpdate", "nextPhotoOutcome"];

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
        "import kotlinx.coroutines.ensureActive",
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
    let mut wrap = |call: &str, with: &str, members: &str| {
        let head = format!("override suspend fun `{call}`(");
        let once = format!("private suspend fun `{call}Once`(");
        replace(
            &head,
            &format!("{head}) = {with} {{ `{call}Once`() }}\n\n    {members}{once}"),
        );
    };
    for call in TAKING_CALLS {
        let is_stream = call == "read";
        let handover = format!("private val {call}Results = Handover({is_stream})\n\n    ");
        wrap(call, &format!("{call}Results.take"), &handover);
    }
    wrap("readable", "readResults.await", "");
    source + include_str!("bindgen.kt")
}
