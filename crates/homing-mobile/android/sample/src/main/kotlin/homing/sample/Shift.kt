package homing.sample

import homing.*
import java.io.File
import java.net.Proxy
import kotlinx.coroutines.*
import okhttp3.OkHttpClient
import okhttp3.Request

/** Reports one stop, calls the service `api`, and shows updates and receipts until it is cancelled. */
suspend fun workShift(
    settings: Settings, folder: File, networks: Networks, driver: String, token: String, show: (String) -> Unit,
) {
    // A real app asks its login service here.
    val tokens = object : TokenProvider { override suspend fun token() = token }
    val courier = Courier(settings, "$folder", tokens, networks, driver)
    try {
        coroutineScope {
            launch {
                while (true) {
                    show("Update: ${courier.peekUpdate().decodeToString()}")
                    courier.confirmUpdate()
                }
            }
            launch(Dispatchers.IO) {
                val client = OkHttpClient.Builder().socketFactory(ServiceSocketFactory(courier, "api")).proxy(Proxy.NO_PROXY).build()
                val call = client.newCall(Request.Builder().url("http://localhost/").build())
                show("API: ${runCatching { call.execute().use { it.peekBody(200).string() } }.getOrElse { it }}")
            }
            courier.queueItem(Item(ItemId("parcel-1", "status"), "left at the door".encodeToByteArray()))
            while (true) {
                val (id, refusal) = courier.peekItemOutcome()
                show("${id.delivery}: ${refusal ?: "stored"}")
                courier.confirmItemOutcome()
            }
        }
    } finally {
        courier.shutdown()
    }
}
