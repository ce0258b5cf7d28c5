// A driver's app that takes commands on its input and prints what happens. The scripts beside this folder drive it.

import android.content.Context
import android.content.Intent
import android.net.ConnectivityManager
import android.net.ProxyInfo
import homing.*
import homing.sample.workShift
import java.io.File
import java.net.URI
import java.util.concurrent.CompletableFuture
import java.util.concurrent.locks.LockSupport
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.flow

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

/** Each of these makes one call in a block that is cancelled, and so drops its value. */
val drops = listOf<suspend CoroutineScope.(suspend () -> Any?) -> Unit>(
    { call -> launch { withContext(Dispatchers.IO) { call().also { this@launch.cancel() } } }.join() },
    { call -> launch { coroutineScope { call().also { cancel() } } }.join() },
    { call -> async { call() }.also { it.join() }.cancel() },
    { call -> withTimeoutOrNull(20) { call().also { awaitCancellation() } } },
    { call -> flow { while (true) emit(call()) }.first() },
)

/** Drops each byte in every way, and cancels a peek a little later each time, before it takes the byte. */
suspend fun checkDroppedBytes(stream: ByteStream) = coroutineScope {
    check(withTimeoutOrNull(10) { stream.peek() } == null)
    for (number in 0 until 50) {
        val byte = byteArrayOf(number.toByte())
        stream.write(byte)
        val reader = launch { stream.peek() }
        LockSupport.parkNanos(number * 20_000L)
        reader.cancelAndJoin()
        drops[number % drops.size](this) { stream.peek() }
        check(withTimeout(60_000) { stream.peek() }.contentEquals(byte)) { "a cancelled call lost a byte" }
        stream.confirm()
    }
}

/** Cancels its reader among updates again and again, and opens the folder anew each time, until one says "end". */
suspend fun readThroughShutdowns(open: () -> Courier) = coroutineScope {
    var (round, hasEnded) = 0 to false
    while (!hasEnded) {
        val (courier, isUnderWay) = open() to CompletableFuture<Unit>()
        suspend fun show() {
            val update = courier.peekUpdate().decodeToString()
            if (update == "end") hasEnded = true
            println("shown $update")
            courier.confirmUpdate()
            if (!update.startsWith("route")) isUnderWay.complete(Unit)
        }
        val reader = launch { while (true) show() }
        isUnderWay.get()
        LockSupport.parkNanos(round * 37_000L % 1_500_000)
        reader.cancelAndJoin()
        if (!hasEnded) {
            drops[round++ % drops.size](this) { courier.peekUpdate() }
            show()
        }
        courier.shutdown()
    }
}

/** Drops each outcome of a backlog, and opens the folder anew before it takes that outcome. */
suspend fun checkDroppedOutcomes(networks: Networks, openOn: (Networks) -> Courier) = coroutineScope {
    val deliveries = List(60) { "backlog-$it" }
    var courier = openOn(networks)
    // Small photos follow a large one, and must not pass it.
    for (delivery in deliveries) courier.queuePhoto(delivery, ByteArray(if (delivery.endsWith("0")) 200_000 else 1))
    for ((number, delivery) in deliveries.withIndex()) {
        drops[number % drops.size](this) { courier.peekPhotoOutcome() }
        if (courier.queuedPhotos().isEmpty()) {
            courier.shutdown()
            courier = openOn(Networks())
        }
        val outcome = withTimeout(60_000) { courier.peekPhotoOutcome() }
        check(outcome == PhotoOutcome(delivery, null)) { "$outcome came in place of the receipt of $delivery" }
        courier.confirmPhotoOutcome()
        // The first half are taken as they come, and the rest from the folder.
        while (number >= 30 && courier.queuedPhotos().isNotEmpty()) delay(10)
    }
    courier.shutdown()
}

/** Sends `data` to an echo service on a plain stream, and says what came back. */
suspend fun echo(settings: Settings, networks: Networks, data: ByteArray): String = coroutineScope {
    val client = StreamClient(settings, "homing/tcp", networks)
    try {
        client.openStream().use { checkDroppedBytes(it) }
        client.openStream().use { stream ->
            val writer = launch { stream.write(data); stream.finish() }
            var back = ByteArray(0)
            while (true) {
                back += stream.peek() ?: break
                stream.confirm()
            }
            writer.join()
            if (back.contentEquals(data)) "same" else "different"
        }
    } catch (error: HomingException.NoSession) {
        if (error.ending is Ending.Tls) "untrusted" else throw error
    } finally {
        client.shutdown()
    }
}

val ItemId.path get() = listOfNotNull(delivery, name).joinToString("/")

fun itemAt(path: String) = path.split("/").let { ItemId(it[0], it.getOrNull(1)) }

fun main(arguments: Array<String>) = runBlocking(Dispatchers.Default) {
    val (address, folder, tokenFile, driver) = arguments
    val monitor = NetworkMonitor(Context)
    val networks = monitor.networks
    val settings = Settings(address, serverName = "localhost")
    val courier = Courier(settings, folder, Login(File(tokenFile)), networks, driver)

    untilShutdown {
        val update = courier.peekUpdate().decodeToString()
        println("update $update")
        if (File("hang").exists()) awaitCancellation()
        courier.confirmUpdate()
        println("confirmed $update")
    }
    untilShutdown {
        val (id, refusal) = courier.peekItemOutcome()
        println(if (refusal == null) "receipt ${id.path}" else "refused ${id.path} ${refusal.name.lowercase()}")
        courier.confirmItemOutcome()
    }
    untilShutdown { courier.nextProgress().forEach { println("progress ${it.id.path} ${it.sent}") } }
    untilShutdown {
        when (val event = courier.nextEvent()) {
            is LinkEvent.Connected -> println("connected ${event.session} on ${event.network}")
            is LinkEvent.TokenRefused -> println("token refused")
            is LinkEvent.Moved -> println("moved ${event.network}")
            is LinkEvent.StandbyReady -> println("standby ${event.network}")
            is LinkEvent.Draining -> println("draining")
            is LinkEvent.Replaced -> {
                println("replaced ${if (event.stalled) "stalled" else "working"}")
                if (isImpatient || isWorking && !event.stalled) courier.closeStalledSessions()
            }
            else -> System.err.println(event)
        }
    }

    while (true) {
        val words = (withContext(Dispatchers.IO) { readlnOrNull() } ?: break).split(" ")
        try {
            when (words[0]) {
                "up" -> ConnectivityManager.join(words[1])
                "down" -> ConnectivityManager.leave(words[1])
                "charging" -> Context.broadcast(Intent.ACTION_BATTERY_CHANGED)
                // Android's settings have no place for a password.
                "proxy" if "@" in words[2] -> networks.setProxy(words[1], words[2])
                "proxy" -> ConnectivityManager.setProxy(words[1], URI(words[2]).run { ProxyInfo(host, port) })
                "state" -> courier.linkState().run { println("on $network by ${if (byTcp) "tcp" else "udp"}") }
                "wake" -> Context.broadcast(Intent.ACTION_SCREEN_ON)
                "watch" -> {
                    courier.setWatching(Watching.valueOf(words[1].uppercase()))
                    println("watching ${words[1]}")
                }
                "ping" -> courier.ping(words[1].encodeToByteArray())
                "latest" -> courier.setLatest(words[1], words[2].encodeToByteArray())
                "photo" -> {
                    courier.queuePhoto(words[1], File(words[2]).readBytes())
                    println("queued ${words[1]}")
                }
                "item" -> {
                    val (headers, priority) = mapOf("content-type" to words[3]) to ItemPriority.valueOf(words[4].uppercase())
                    courier.queueItem(Item(itemAt(words[1]), File(words[2]).readBytes(), headers, priority))
                    println("queued ${words[1]}")
                }
                "withdraw" -> println("withdrawn ${courier.cancelItem(itemAt(words[1]))}")
                "heard" -> println("heard ${courier.linkState().heardAgo?.toMillis() ?: -1}")
                "list" -> println("waiting ${courier.queuedItems().joinToString(",") { it.path }}")
                "cancel" -> {
                    val tokens = object : TokenProvider { override suspend fun token() = words[2] }
                    val openOn = { on: Networks -> Courier(settings, "$folder-${words[1]}", tokens, on, words[1]) }
                    checkDroppedOutcomes(networks, openOn)
                    println("cancelled ${words[1]}")
                    readThroughShutdowns { openOn(networks) }
                }
                "offline" -> tryConnecting(courier, words[1].toInt(), words[2].toInt())
                "hold" -> awaitFailure(courier)
                "shutdown" -> courier.shutdown()
                "compare" -> compareSockets(courier, words[1], words[2].toInt()).also { println("compared") }
                "talk" -> startClients(courier, words.drop(1))
                "work" -> startWork(courier)
                "impatient" -> {
                    isImpatient = true
                    println("impatient")
                }
                "time" -> timeRequests(courier, words[1], words[2]).also { println("timed") }
                "sample" -> launch { workShift(settings, File("sample"), networks, words[1], words[2], ::println) }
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
    monitor.close()
}
