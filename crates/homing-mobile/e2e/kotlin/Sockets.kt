// Each trial is played on a TCP socket and on ours, against the service `raw` of services.py.

import homing.Courier
import homing.ServiceSocketFactory
import java.io.IOException
import java.net.InetSocketAddress
import java.net.Socket
import java.util.UUID
import javax.net.SocketFactory
import kotlin.concurrent.thread
import kotlin.random.Random

private val large = Random(0).nextBytes(3_000_000)

private fun outcome(call: () -> Any?) = try { "${call()}" } catch (error: IOException) { error.javaClass.simpleName }

private fun Socket.send(bytes: ByteArray) = getOutputStream().write(bytes)

private fun Socket.readByte() = getInputStream().read()

private fun Socket.readText() = getInputStream().readBytes().decodeToString()

private fun after(ms: Int, action: () -> Unit) = thread(isDaemon = true) { Thread.sleep(ms.toLong()).also { action() } }

private fun soon(action: () -> Unit) = after(200, action)

private class Trials(val connect: () -> Socket) {
    fun <T> ask(verb: String, trial: Socket.() -> T) = connect().apply { send("$verb\n".toByteArray()) }.use(trial)

    /** Says how the connection looked to the service. */
    fun seen(verb: String, trial: Socket.() -> Unit) = UUID.randomUUID().let { key ->
        ask("$verb $key", trial)
        ask("recall $key") { readText() }
    }

    val all = mapOf<String, () -> Any?>(
        "echo" to { ask("echo") { thread { send(large); shutdownOutput() }; getInputStream().readBytes().contentEquals(large) } },
        "timeout loses nothing" to {
            ask("echo") {
                soTimeout = 50
                listOf(outcome(::readByte), run { soTimeout = 0; getOutputStream().write(200); readByte() })
            }
        },
        "available" to { ask("echo") { send(ByteArray(3)); while (getInputStream().available() < 3) Thread.yield(); readByte(); getInputStream().available() } },
        "our half-close" to { ask("echo") { shutdownOutput(); listOf(readByte(), readByte()) } },
        "their half-close" to { seen("hush") { check(readByte() < 0); send(large) } },
        "close sends the rest" to { seen("note") { send(large) } },
        "close at once" to { seen("note") {} },
        "linger of 0" to { seen("hush") { readByte(); setSoLinger(true, 0) } },
        "their reset" to { ask("reset") { readByte() } },
        "write to a closed peer" to { ask("close") { readByte(); repeat(100) { send(large) } } },
        "write after half-close" to { ask("echo") { getOutputStream().also { shutdownOutput() }.write(1) } },
        "read after close" to { ask("echo") { send(ByteArray(2)); getInputStream().also { it.read(); close() }.read() } },
        "close ends a read" to { ask("deaf") { soon(::close); readByte() } },
        "close ends a write" to { ask("deaf") { soon(::close); repeat(100) { send(large) } } },
        "shut input ends a read" to { ask("deaf") { getInputStream().also { soon(::shutdownInput) }.read() } },
        "shut input leaves output" to { seen("note") { shutdownInput(); send(large) } },
        "interrupt" to { ask("echo") { Thread.currentThread().interrupt(); send(ByteArray(1)); readByte() to Thread.interrupted() } },
    )
}

fun compareSockets(courier: Courier, host: String, port: Int) {
    val (plain, ours) = SocketFactory.getDefault() to ServiceSocketFactory(courier, "raw")
    val (expected, got) = listOf(plain, ours).map { Trials { it.createSocket(host, port) }.all }
    for (name in got.keys) println("trial $name: ${outcome(expected[name]!!)}: ${outcome(got[name]!!)}")
    for (service in listOf("gone", "unlisted")) {
        val refusal = outcome { ServiceSocketFactory(courier, service).createSocket(host, 1).use { it.readByte() } }
        println("trial $service: ${outcome { plain.createSocket(host, 1) }}: $refusal")
    }
}

/** While there is no network, one connection has a timeout and another is closed. */
fun tryConnecting(courier: Courier, timeoutMs: Int, closeMs: Int) {
    val (sockets, address) = ServiceSocketFactory(courier, "raw") to InetSocketAddress("localhost", 1)
    val late = outcome { sockets.createSocket().connect(address, timeoutMs) }
    println("offline $late ${outcome { sockets.createSocket().apply { after(closeMs, ::close) }.connect(address) }}")
}

fun awaitFailure(courier: Courier) = thread {
    val trials = Trials { ServiceSocketFactory(courier, "raw").createSocket("localhost", 1) }
    println("held ${outcome { trials.ask("deaf") { readByte() } }}")
}
