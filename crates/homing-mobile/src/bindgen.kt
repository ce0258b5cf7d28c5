
// What follows is added by homing-bindgen.

/** Polls a call once. A call that is ready has taken its result, so it is no longer cancelled. */
internal suspend fun awaitPoll(poll: (kotlin.coroutines.Continuation<Byte>) -> Unit): Byte {
    val outcome = kotlinx.coroutines.CompletableDeferred<Byte>()
    poll(kotlin.coroutines.Continuation(kotlin.coroutines.EmptyCoroutineContext) { outcome.complete(it.getOrThrow()) })
    return outcome.await().also { if (it != UNIFFI_RUST_FUTURE_POLL_READY) throwIfCancelled() }
}

internal suspend fun throwIfCancelled() {
    kotlin.coroutines.coroutineContext[kotlinx.coroutines.Job]?.ensureActive()
}

/**
 * Keeps the result of a call that was cancelled for the next call.
 *
 * `withTimeout` also drops a result if its time runs out after the call has returned. Whether it
 * did cannot be known, so a stream, which must have no hole, gives no more after that.
 */
internal class Handover(private val isStream: Boolean) {
    private val turn = kotlinx.coroutines.sync.Mutex()
    private var kept: List<Any?> = emptyList()
    private var lastTaker: kotlinx.coroutines.Job? = null

    suspend fun <T> take(call: suspend () -> T): T {
        val taker = kotlin.coroutines.coroutineContext[kotlinx.coroutines.Job]
        turn.lock()
        try {
            if (lastTaker === taker) lastTaker = null
            throwIfCancelled()
            if (hasLastTakerTimedOut()) {
                throw HomingException.InvalidInput("a timeout may have dropped the bytes of the last read: put timeouts around readable()")
            }
            if (kept.isEmpty()) kept = listOf(call())
            throwIfCancelled()
            @Suppress("UNCHECKED_CAST")
            val result = kept[0] as T
            kept = emptyList()
            if (isStream) lastTaker = taker.takeIf { result != null }
            return result
        } finally {
            turn.unlock()
        }
    }

    /** Returns at once if a result is kept. */
    suspend fun await(call: suspend () -> Unit) {
        turn.lock()
        try {
            if (kept.isEmpty()) call()
        } finally {
            turn.unlock()
        }
    }

    private fun hasLastTakerTimedOut() = runCatching { lastTaker?.ensureActive() }.exceptionOrNull() is kotlinx.coroutines.TimeoutCancellationException
}
