package android.os

object BatteryManager { const val EXTRA_PLUGGED = "plugged" }

object PowerManager { const val ACTION_DEVICE_IDLE_MODE_CHANGED = "idle" }

class ParcelFileDescriptor(val fileDescriptor: Int) : AutoCloseable {
    override fun close() {}

    companion object {
        fun fromFd(descriptor: Int) = ParcelFileDescriptor(descriptor)
    }
}
