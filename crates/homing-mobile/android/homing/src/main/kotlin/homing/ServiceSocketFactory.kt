package homing

import java.io.FileDescriptor
import java.io.InputStream
import java.io.OutputStream
import java.net.*
import java.nio.ByteBuffer
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.atomic.AtomicBoolean
import javax.net.SocketFactory

private const val BUFFER_BYTES = 64 * 1024

/** About when TCP gives up by itself. */
private const val LONGEST_CONNECT_MS = 120_000

/** Its sockets lead to [service] over the courier's session, whatever address they are connected to. */
class ServiceSocketFactory(private val courier: Courier, private val service: String) : SocketFactory() {
    init {
        courier.socket(service).close() // A name that cannot be a service's throws here.
    }

    override fun createSocket(): Socket = object : Socket(ServiceSocketImpl(asSocket { courier.socket(service) })) {}

    override fun createSocket(host: String?, port: Int) =
        createSocket(InetAddress.getByAddress(host, InetAddress.getLoopbackAddress().address), port)

    override fun createSocket(host: InetAddress?, port: Int) = createSocket().apply { connect(InetSocketAddress(host, port)) }

    override fun createSocket(host: String?, port: Int, local: InetAddress?, localPort: Int) = createSocket(host, port)

    override fun createSocket(host: InetAddress?, port: Int, local: InetAddress?, localPort: Int) = createSocket(host, port)
}

/** Throws what a TCP socket would, with the library's own error as the cause. */
private inline fun <T> asSocket(call: () -> T): T = try {
    call()
} catch (error: HomingException) {
    throw when (error) {
        is HomingException.TimedOut -> SocketTimeoutException("Timed out")
        is HomingException.ServiceRefused -> ConnectException(error.reason)
        is HomingException.StreamAborted -> SocketException("Connection reset")
        is HomingException.StreamEnded -> SocketException("Socket closed")
        else -> SocketException("$error")
    }.initCause(error)
} catch (released: IllegalStateException) {
    throw SocketException("Socket closed").initCause(released)
}

/** [Socket] itself checks the arguments, and the order of calls. */
private class ServiceSocketImpl(private val socket: ServiceSocket) : SocketImpl() {
    /** Only the timeout and a linger of 0 have an effect. */
    private val options = ConcurrentHashMap<Int, Any>(
        mapOf(
            SO_TIMEOUT to 0, IP_TOS to 0, SO_SNDBUF to BUFFER_BYTES, SO_RCVBUF to BUFFER_BYTES,
            SO_BINDADDR to InetAddress.getLoopbackAddress(),
        )
    )

    private val isClosed = AtomicBoolean()

    @Volatile private var isInputShut = false

    private val input = object : InputStream() {
        private val buffer = ByteBuffer.allocateDirect(BUFFER_BYTES).apply { limit(0) }

        private fun fill(timeoutMs: Int): Int {
            if (isClosed.get()) throw SocketException("Socket closed")
            try {
                if (!buffer.hasRemaining()) {
                    val count = asSocket { socket.readInto(buffer.duplicate().apply { clear() }, timeoutMs.toUInt()) }
                    buffer.limit(count.toInt()).rewind()
                }
            } catch (error: SocketException) {
                if (!isInputShut) throw error
            }
            return if (isInputShut) 0 else buffer.remaining()
        }

        @Synchronized override fun read(bytes: ByteArray, offset: Int, length: Int): Int {
            if (length == 0) return 0
            val count = minOf(length, fill(options[SO_TIMEOUT] as Int))
            buffer.get(bytes, offset, count)
            return if (count == 0) -1 else count
        }

        override fun read() = ByteArray(1).let { if (read(it) < 0) -1 else it[0].toUByte().toInt() }

        override fun available() = buffer.remaining().takeIf { it > 0 } ?: asSocket { socket.available().toInt() }

        override fun close() = this@ServiceSocketImpl.close()
    }

    private val output = object : OutputStream() {
        private val buffer = ByteBuffer.allocateDirect(BUFFER_BYTES)

        @Synchronized override fun write(bytes: ByteArray, offset: Int, length: Int) {
            for (done in 0 until length step BUFFER_BYTES) {
                buffer.clear()
                buffer.put(bytes, offset + done, minOf(length - done, BUFFER_BYTES)).flip()
                asSocket { socket.write(buffer, 0u) }
            }
        }

        override fun write(byte: Int) = write(byteArrayOf(byte.toByte()))

        override fun close() = this@ServiceSocketImpl.close()
    }

    override fun connect(to: SocketAddress, timeoutMs: Int) {
        asSocket { socket.connect((if (timeoutMs > 0) timeoutMs else LONGEST_CONNECT_MS).toUInt()) }
        address = (to as InetSocketAddress).address
        port = to.port
    }

    override fun close() {
        if (isClosed.getAndSet(true)) return
        if (options[SO_LINGER] == 0) socket.abort() else socket.shutdownOutput()
        socket.shutdownInput()
        socket.close()
    }

    override fun shutdownInput() {
        isInputShut = true
        asSocket { socket.shutdownInput() }
    }

    /** Throwing makes Android's TLS use the streams, and not a descriptor. */
    override fun getFileDescriptor(): FileDescriptor = throw UnsupportedOperationException("there is no descriptor")

    override fun shutdownOutput() = asSocket { socket.shutdownOutput() }
    override fun connect(host: String, port: Int) = connect(InetSocketAddress.createUnresolved(host, port), 0)
    override fun connect(host: InetAddress, port: Int) = connect(InetSocketAddress(host, port), 0)
    override fun getInputStream() = input as InputStream
    override fun getOutputStream() = output as OutputStream
    override fun available() = input.available()
    override fun setOption(option: Int, value: Any) = options.set(option, value)
    override fun getOption(option: Int) = options[option] ?: false
    override fun create(isStream: Boolean) {}
    override fun bind(host: InetAddress?, port: Int) {}
    override fun listen(backlog: Int) = throw SocketException("Operation not supported")
    override fun accept(socket: SocketImpl?) = throw SocketException("Operation not supported")
    override fun sendUrgentData(data: Int) = throw SocketException("Operation not supported")
}
