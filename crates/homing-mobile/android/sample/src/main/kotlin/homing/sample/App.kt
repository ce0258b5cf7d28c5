package homing.sample

import android.app.*
import android.content.Intent
import android.net.Uri
import android.os.Bundle
import android.widget.*
import homing.HomingException
import homing.NetworkMonitor
import homing.Settings
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.MutableSharedFlow

private val FIELDS = listOf("Fleet's host:port", "Driver", "Token", "Roots in PEM, for a private fleet")
private val lines = MutableSharedFlow<String>(replay = 100)

class MainActivity : Activity() {
    private val scope = CoroutineScope(Dispatchers.Default)

    override fun onCreate(state: Bundle?) {
        super.onCreate(state)
        val fields = FIELDS.map { name -> EditText(this).also { it.setHint(name) } }
        val (start, log) = Button(this) to TextView(this)
        start.setText("Start the shift")
        start.setOnClickListener {
            val values = fields.map { "${it.text}".trim() }.toTypedArray()
            startForegroundService(Intent(this, ShiftService::class.java).putExtra("fields", values))
        }
        val column = LinearLayout(this).apply { orientation = LinearLayout.VERTICAL }
        (fields + start + log).forEach { column.addView(it) }
        setContentView(column)
        scope.launch { lines.collect { runOnUiThread { log.append("$it\n") } } }
    }

    override fun onDestroy() {
        scope.cancel()
        super.onDestroy()
    }
}

/** Keeps the courier running while the app is out of sight. */
class ShiftService : Service() {
    private var shift: Job? = null

    override fun onStartCommand(intent: Intent, flags: Int, id: Int): Int {
        val channel = NotificationChannel("shift", "Shift", NotificationManager.IMPORTANCE_LOW)
        getSystemService(NotificationManager::class.java)?.createNotificationChannel(channel)
        val notice = Notification.Builder(this, channel.id).setContentTitle("On shift")
        startForeground(1, notice.setSmallIcon(android.R.drawable.stat_notify_sync).build())

        val (address, driver, token, roots) = checkNotNull(intent.getStringArrayExtra("fields"))
        val (earlier, folder) = shift to noBackupFilesDir.resolve("driver-${Uri.encode(driver)}")
        shift = CoroutineScope(Dispatchers.IO).launch {
            earlier?.cancelAndJoin()
            try {
                val settings = Settings(address, roots = roots.ifEmpty { null })
                NetworkMonitor(this@ShiftService).use { workShift(settings, folder, it.networks, driver, token, lines::tryEmit) }
            } catch (error: HomingException) {
                lines.emit("$error")
                stopSelf(id)
            }
        }
        return START_REDELIVER_INTENT
    }

    override fun onTimeout(id: Int, type: Int) = stopSelf()

    override fun onTaskRemoved(root: Intent?) = stopSelf()

    override fun onDestroy() {
        shift?.cancel()
    }

    override fun onBind(intent: Intent?) = null
}
