package android.content

import android.net.ConnectivityManager

object Context {
    val applicationContext get() = this
    private lateinit var receiver: BroadcastReceiver
    private lateinit var filter: IntentFilter

    fun <T> getSystemService(kind: Class<T>): T? = kind.cast(ConnectivityManager)

    fun registerReceiver(receiver: BroadcastReceiver, filter: IntentFilter) {
        this.receiver = receiver
        this.filter = filter
    }

    fun unregisterReceiver(receiver: BroadcastReceiver) {}

    fun broadcast(action: String) {
        if (action in filter.actions) receiver.onReceive(this, Intent(action))
    }
}

abstract class BroadcastReceiver {
    abstract fun onReceive(context: Context, intent: Intent)
}

class IntentFilter(val actions: MutableSet<String> = HashSet()) {
    fun addAction(action: String) = actions.add(action)
}

class Intent(val action: String?) {
    fun getIntExtra(name: String, default: Int) = 1

    companion object {
        const val ACTION_BATTERY_CHANGED = "battery"
        const val ACTION_SCREEN_ON = "screen"
    }
}
