
// What follows is added by homing-bindgen.

/**
 * Polls a call once. Rust takes a result only in the poll that is ready, and says so before that poll
 * returns. Such a call is no longer cancelled, so every call either returns its result or takes nothing.
 */
internal suspend fun awaitPoll(poll: (kotlin.coroutines.Continuation<Byte>) -> Unit): Byte {
    val outcome = kotlinx.coroutines.CompletableDeferred<Byte>()
    poll(kotlin.coroutines.Continuation(kotlin.coroutines.EmptyCoroutineContext) { outcome.complete(it.getOrThrow()) })
    return outcome.await().also { if (it != UNIFFI_RUST_FUTURE_POLL_READY) throwIfCancelled() }
}

internal suspend fun currentJob(): Job? = kotlin.coroutines.coroutineContext[Job]

internal suspend fun throwIfCancelled() {
    currentJob()?.ensureActive()
}

/**
 * Keeps the result of a call that was cancelled in its last poll for the next call, since a block such
 * as `withTimeout` would drop it. This is only for what ends with its object, and not for what a folder keeps.
 *
 * `withTimeout` also drops a result if its time runs out after the call has returned. So a stream,
 * which must have no hole, gives no more once a timeout has ended the job that took its last bytes.
 */
internal class Handover(private val isStream: Boolean) {
    private val turn = kotlinx.coroutines.sync.Mutex()
    private var kept: List<Any?> = emptyList()
    private var lastTaker: Job? = null

    suspend fun <T> take(call: suspend () -> T): T = inTurn {
        throwIfCancelled()
        if (hasLastTakerTimedOut()) {
            throw HomingException.InvalidInput("a timeout may have dropped the bytes of the last read: put timeouts around readable()")
        }
        if (kept.isEmpty()) kept = listOf(call())
        throwIfCancelled()
        @Suppress("UNCHECKED_CAST")
        val result = kept[0] as T
        kept = emptyList()
        if (isStream) lastTaker = currentJob().takeIf { result != null }
        result
    }

    /** Returns at once if a result is kept. */
    suspend fun await(call: suspend () -> Unit) = inTurn { if (kept.isEmpty()) call() }

    private suspend fun <T> inTurn(step: suspend () -> T): T = turn.withLock {
        // A job that calls again has had its last result.
        if (lastTaker === currentJob()) lastTaker = null
        step()
    }

    private fun hasLastTakerTimedOut() = runCatching { lastTaker?.ensureActive() }.exceptionOrNull() is kotlinx.coroutines.TimeoutCancellationException
}
