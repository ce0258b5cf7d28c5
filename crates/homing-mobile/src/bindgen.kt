
// What follows is added by homing-bindgen.

/** Polls a call once. A call that is ready has taken its result, so it is no longer cancelled. */
internal suspend fun awaitPoll(poll: (kotlin.coroutines.Continuation<Byte>) -> Unit): Byte {
    val outcome = kotlinx.coroutines.CompletableDeferred<Byte>()
    poll(kotlin.coroutines.Continuation(kotlin.coroutines.EmptyCoroutineContext) { outcome.complete(it.getOrThrow()) })
    return outcome.await().also { if (it != UNIFFI_RUST_FUTURE_POLL_READY) throwIfCancelled() }
}

internal suspend fun currentJob(): Job? = kotlin.coroutines.coroutineContext[Job]

internal suspend fun throwIfCancelled() {
    currentJob()?.ensureActive()
}

/** A block such as `withTimeout`, `withContext` or `async`. It drops its value if it is cancelled. */
internal class Block(val job: Job) {
    private val outside = ((job as? CoroutineStackFrame)?.callerFrame as? kotlin.coroutines.Continuation<*>)?.context
    val outerJob = outside?.get(Job)

    fun mayHaveDropped(): Boolean {
        val inside = (job as? kotlin.coroutines.Continuation<*>)?.context
        val dispatcher = kotlin.coroutines.ContinuationInterceptor
        // A value that has to change dispatchers can be dropped after its block has ended well.
        val travels = inside?.get(dispatcher) != outside?.get(dispatcher)
        return wasCancelled(job) || travels && outerJob?.let(::wasCancelled) == true
    }

    /** A job that threw was not cancelled, though it says so. */
    private fun wasCancelled(job: Job): Boolean {
        var threw = false
        job.invokeOnCompletion { threw = it !is kotlinx.coroutines.CancellationException }.dispose()
        return job.isCancelled && !threw
    }
}

/**
 * The blocks around a call, which its result may have to leave before the app has it. If one is
 * cancelled after the call has returned, no library can know whether the app did.
 */
internal class Way(taker: Job?) {
    private val blocks = generateSequence(taker?.let(::Block)) { it.outerJob?.let(::Block) }
        .filter { it.job is CoroutineStackFrame || it.job is kotlinx.coroutines.Deferred<*> }
        .toList()

    /** A block that a later call is still inside has dropped nothing. */
    fun isInDoubt(later: Way) = blocks.any { block -> block.mayHaveDropped() && later.blocks.none { it.job === block.job } }

    /** Nor has one that is still running, for now. */
    fun hasEndedInDoubt() = blocks.any { it.job.isCompleted && it.mayHaveDropped() }
}

/**
 * Takes what the folder keeps, by peeking at it, so that a cancelled call takes nothing.
 *
 * A result is only lent until the next call, a shutdown, or 200 ms later. Then it is confirmed,
 * unless its way is in doubt.
 */
internal class Loans(private val confirm: () -> Unit, private val doubt: () -> Unit) {
    private val turn = kotlinx.coroutines.sync.Mutex()
    private var lent: Way? = null
    private var hasEnded = false

    suspend fun <T> look(peek: suspend () -> T): T = turn.withLock {
        settleFor(currentJob())
        peek()
    }

    suspend fun <T> take(peek: suspend () -> T): T = look { peek().also { lend(currentJob()) } }

    @Synchronized
    fun end(caller: Job?) {
        settleFor(caller)
        hasEnded = true
    }

    @OptIn(kotlinx.coroutines.DelicateCoroutinesApi::class)
    @Synchronized
    private fun lend(taker: Job?) {
        val way = Way(taker)
        kotlinx.coroutines.GlobalScope.launch {
            kotlinx.coroutines.delay(200)
            synchronized(this@Loans) { if (lent === way) settle(Way::hasEndedInDoubt) }
        }
        taker?.ensureActive()
        if (hasEnded) throw HomingException.ShutDown()
        lent = way
    }

    private fun settleFor(caller: Job?) = settle { it.isInDoubt(Way(caller)) }

    @Synchronized
    private fun settle(isInDoubt: (Way) -> Boolean) {
        val way = lent ?: return
        lent = null
        // It fails only if the app is settling the same result by hand.
        runCatching(if (isInDoubt(way)) doubt else confirm)
    }
}

/**
 * Takes what ends with its object, and keeps the result of a call that was cancelled for the next call.
 *
 * A stream must have no hole, so it gives no more once the way of its last bytes is in doubt.
 */
internal class Handover(private val isStream: Boolean) {
    private val turn = kotlinx.coroutines.sync.Mutex()
    private var kept: List<Any?> = emptyList()
    private var last: Way? = null

    suspend fun <T> take(call: suspend () -> T): T = inTurn {
        throwIfCancelled()
        if (last != null) {
            throw HomingException.InvalidInput("a cancelled block may have dropped the bytes of the last read: put it around readable()")
        }
        if (kept.isEmpty()) kept = listOf(call())
        val way = Way(currentJob())
        throwIfCancelled()
        @Suppress("UNCHECKED_CAST")
        val result = kept[0] as T
        kept = emptyList()
        if (isStream && result != null) last = way
        result
    }

    /** Returns at once if a result is kept. */
    suspend fun await(call: suspend () -> Unit) = inTurn { if (kept.isEmpty()) call() }

    private suspend fun <T> inTurn(step: suspend () -> T): T = turn.withLock {
        last = last?.takeIf { it.isInDoubt(Way(currentJob())) }
        step()
    }
}
