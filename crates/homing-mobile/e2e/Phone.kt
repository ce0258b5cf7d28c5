// A driver's app that takes commands on its input and prints what happens. job.py drives it.

import com.sun.jna.Library
import com.sun.jna.Native
import homing.*
import java.io.File
import java.net.InetAddress
import java.util.concurrent.CompletableFuture
import java.util.concurrent.locks.LockSupport
import kotlin.system.measureTimeMillis
import kotlinx.coroutines.*

interface Libc : Library {
    fun setsockopt(descriptor: Int, level: Int, option: Int, value: String, length: Int): Int
}

/** On Android, a `Network` does both of these jobs. */
class Device(private val name: String) : NetworkAccess {
    private val libc = Native.load("c", Libc::class.java)

    override fun bind(descriptor: Int) {
        val (socketLevel, bindToDevice) = 1 to 25
        check(libc.setsockopt(descriptor, socketLevel, bindToDevice, name, name.length) == 0)
    }

    override fun resolve(host: String) = InetAddress.getAllByName(host).map { it.hostAddress }
}

class Login(private val file: File) : TokenProvider {
    override suspend fun token(): String = withContext(Dispatchers.IO) {
        file.readText().trim().also { println("token") }
    }
}

fun CoroutineScope.untilShutdown(step: suspend () -> Unit) = launch {
    try {
        while (true) step()
    } catch (_: HomingException.ShutDown) {}
}

/** Cancels each read a little later than the last, so that some are cancelled as they take a byte. */
suspend fun checkCancelledReads(stream: ByteStream) = coroutineScope {
    check(withTimeoutOrNull(10) { stream.readable() } == null)
    for (byte in 0 until 50) {
        stream.write(byteArrayOf(byte.toByte()))
        var back: ByteArray? = null
        var nanos = 10_000L
        while (back == null) {
            checkNotNull(withTimeoutOrNull(60_000) { stream.readable() }) { "a cancelled read lost a byte" }
            val reader = launch { back = stream.read() }
            LockSupport.parkNanos(nanos)
            reader.cancelAndJoin()
            nanos += nanos / 4
        }
        check(back.contentEquals(byteArrayOf(byte.toByte())))
    }
}

/** Each of these makes a call in a block, and has Kotlin drop its result on the way out. */
val drops = listOf<suspend CoroutineScope.(suspend () -> Any?) -> Unit>(
    { call -> launch { withTimeout(60_000) { call().also { cancel() } } }.join() },
    { call -> async { call().also { cancel() } }.join() },
    { call ->
        // The block ends well, and its caller is cancelled while it waits for its one thread.
        runBlocking {
            val (block, isSuspended) = CompletableFuture<Job>() to Job()
            val caller = launch(start = CoroutineStart.UNDISPATCHED) {
                withContext(Dispatchers.IO) { block.complete(coroutineContext.job); isSuspended.join(); call() }
            }
            isSuspended.complete()
            while (!block.get().isCompleted) Thread.sleep(1)
            caller.cancel()
        }
    },
)

suspend fun checkDroppedReads(client: StreamClient) = coroutineScope {
    for (drop in drops) client.openStream().use { stream ->
        stream.write(ByteArray(1))
        drop { stream.read() }
        stream.write(ByteArray(1))
        check(runCatching { stream.read() }.exceptionOrNull() is HomingException.InvalidInput) { "a stream goes on after a hole" }
    }
}

/** Cancels the reader of a backlog of outcomes again and again, and opens the folder anew each time. */
suspend fun checkCancelledOutcomes(networks: Networks, openOn: (Networks) -> Courier) = coroutineScope {
    val open = { openOn(Networks()) }
    val deliveries = List(60) { "backlog-$it" }
    var courier = openOn(networks)
    for (delivery in deliveries) courier.queuePhoto(delivery, ByteArray(1))
    while (courier.queuedPhotos().isNotEmpty()) delay(10)
    // A courier that finds outcomes in its folder gives them in the order of their photos.
    courier.shutdown()
    courier = open()
    val seen = mutableListOf<String>()
    for (drop in drops) {
        // A loan lasts 200 ms, so a drop that took longer than that proves nothing.
        var dropped: String? = null
        val isPrompt = measureTimeMillis { drop { dropped = courier.nextPhotoOutcome().delivery } } < 190
        courier.shutdown()
        courier = open()
        check(courier.peekPhotoOutcome().delivery == dropped || !isPrompt && seen.add(dropped!!)) { "a dropped outcome is lost" }
    }
    // Blocks that end well drop nothing, even inside one that is cancelled.
    launch {
        coroutineScope {
            cancel()
            withContext(NonCancellable) { repeat(3) { seen += withTimeout(60_000) { courier.nextPhotoOutcome() }.delivery } }
            withContext(NonCancellable) { courier.peekPhotoOutcome() }
        }
    }.join()
    var nanos = 10_000L
    while (deliveries.last() !in seen) {
        val (before, isUnderWay) = seen.size to CompletableFuture<Unit>()
        val reader = launch { while (true) { isUnderWay.complete(Unit); seen += courier.nextPhotoOutcome().delivery } }
        isUnderWay.get()
        LockSupport.parkNanos(nanos)
        reader.cancelAndJoin()
        nanos = if (seen.size > before) nanos / 2 else nanos + nanos / 4 + 1
        courier.shutdown()
        check(seen == deliveries.take(seen.size)) { "a cancelled reader lost or repeated an outcome: $seen" }
        courier = open()
        if (deliveries.last() !in seen) checkNotNull(withTimeoutOrNull(60_000) { courier.peekPhotoOutcome() }) { "the last outcome is lost" }
    }
    courier.shutdown()
}

/** Sends `data` to an echo service on a plain stream, and says what came back. */
suspend fun echo(settings: Settings, networks: Networks, data: ByteArray): String = coroutineScope {
    val client = StreamClient(settings, "homing/tcp", networks)
    try {
        client.openStream().use { checkCancelledReads(it) }
        checkDroppedReads(client)
        client.openStream().use { stream ->
            val writer = launch { stream.write(data); stream.finish() }
            var back = ByteArray(0)
            while (true) back += stream.read() ?: break
            writer.join()
            if (back.contentEquals(data)) "same" else "different"
        }
    } catch (error: HomingException.NoSession) {
        if (error.ending is Ending.Tls) "untrusted" else throw error
    } finally {
        client.shutdown()
    }
}

fun record(outcome: PhotoOutcome) {
    val (delivery, refusal) = outcome
    println(if (refusal == null) "receipt $delivery" else "refused $delivery ${refusal.name.lowercase()}")
}

fun main(arguments: Array<String>) = runBlocking(Dispatchers.Default) {
    val (address, folder, tokenFile, driver) = arguments
    val networks = Networks()
    val settings = Settings(address, serverName = "localhost")
    val courier = Courier(settings, folder, Login(File(tokenFile)), networks, driver)

    // The two ways to take an update or an outcome take turns.
    untilShutdown {
        println("update ${courier.peekUpdate().decodeToString()}")
        courier.confirmUpdate()
        println("update ${courier.nextUpdate().decodeToString()}")
    }
    untilShutdown {
        record(courier.peekPhotoOutcome())
        courier.confirmPhotoOutcome()
        record(courier.nextPhotoOutcome())
    }
    untilShutdown {
        when (val event = courier.nextEvent()) {
            is LinkEvent.Connected -> println("connected ${event.session}")
            is LinkEvent.Moved -> println("moved ${event.network}")
            is LinkEvent.StandbyReady -> println("standby ${event.network}")
            else -> System.err.println(event)
        }
    }

    while (true) {
        val words = (withContext(Dispatchers.IO) { readlnOrNull() } ?: break).split(" ")
        try {
            when (words[0]) {
                "up" -> networks.up(words[1], words[2].toInt(), Device(words[1]))
                "down" -> networks.down(words[1])
                "wake" -> networks.wake()
                "ping" -> courier.ping(words[1].encodeToByteArray())
                "photo" -> {
                    courier.queuePhoto(words[1], File(words[2]).readBytes())
                    println("queued ${words[1]}")
                }
                "list" -> println("waiting ${courier.queuedPhotos().joinToString(",")}")
                "cancel" -> {
                    val tokens = object : TokenProvider { override suspend fun token() = words[2] }
                    checkCancelledOutcomes(networks) { Courier(settings, "$folder-${words[1]}", tokens, it, words[1]) }
                    println("cancelled ${words[1]}")
                }
                "echo" -> {
                    val (data, roots, identity) = words.drop(1).map(::File)
                    val own = settings.copy(roots = roots.readText(), identity = identity.readText())
                    println("echo ${echo(own, networks, data.readBytes())}")
                }
            }
        } catch (_: HomingException.InvalidInput) {
            println("invalid ${words[0]}")
        }
    }
    courier.shutdown()
}
