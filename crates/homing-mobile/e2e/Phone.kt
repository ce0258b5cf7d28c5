// A driver's app that takes commands on its input and prints what happens. job.py drives it.

import com.sun.jna.Library
import com.sun.jna.Native
import homing.*
import java.io.File
import java.net.InetAddress
import java.util.concurrent.CompletableFuture
import java.util.concurrent.locks.LockSupport
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.flow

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
    stream.write(ByteArray(1))
    var hasRead = false
    while (!hasRead) withTimeoutOrNull(100) { stream.read(); hasRead = true; awaitCancellation() }
    stream.write(ByteArray(1))
    check(runCatching { stream.read() }.exceptionOrNull() is HomingException.InvalidInput) { "a stream goes on after a hole" }
}

/** Each of these makes one call in a block, and is cancelled though the app has the result. */
val lateCancels = listOf<suspend CoroutineScope.(suspend () -> Unit) -> Unit>(
    { call -> launch { withContext(Dispatchers.IO) { call() }; cancel() }.join() },
    { call -> launch { coroutineScope { call(); cancel() } }.join() },
    { call -> launch { withContext(Dispatchers.IO) { cancel(); withContext(NonCancellable) { call() } } }.join() },
    { call -> flow { coroutineScope { while (true) emit(call()) } }.first() },
)

suspend fun checkReadsBeforeACancel(stream: ByteStream) = coroutineScope {
    for ((number, cancelAfter) in lateCancels.withIndex()) {
        val byte = byteArrayOf(number.toByte())
        stream.write(byte)
        cancelAfter { check(stream.read().contentEquals(byte)) }
    }
    stream.write(ByteArray(1))
    var hasRead = false
    while (!hasRead) withTimeoutOrNull(100) { stream.read(); hasRead = true; stream.readable() }
    stream.write(ByteArray(1))
    check(stream.read().contentEquals(ByteArray(1)))
}

/** Shuts down among updates again and again, half of the time after a cancel, until one says "end". */
suspend fun readThroughShutdowns(open: () -> Courier) = coroutineScope {
    var (round, hasEnded) = 0 to false
    while (!hasEnded) {
        val (courier, isUnderWay) = open() to CompletableFuture<Unit>()
        val reader = untilShutdown {
            val update = courier.nextUpdate().decodeToString()
            if (update == "end") hasEnded = true
            println("shown $update")
            if (!update.startsWith("route")) isUnderWay.complete(Unit)
        }
        isUnderWay.get()
        LockSupport.parkNanos(round * 37_000L % 1_500_000)
        if (round++ % 2 == 1) reader.cancelAndJoin()
        courier.shutdown()
        reader.join()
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
    for (cancelAfter in lateCancels) cancelAfter { seen += courier.nextPhotoOutcome().delivery }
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
        client.openStream().use { checkReadsBeforeACancel(it) }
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
                    val openOn = { on: Networks -> Courier(settings, "$folder-${words[1]}", tokens, on, words[1]) }
                    checkCancelledOutcomes(networks, openOn)
                    println("cancelled ${words[1]}")
                    readThroughShutdowns { openOn(networks) }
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
