package homing

import android.content.BroadcastReceiver
import android.content.Context
import android.content.Intent
import android.content.IntentFilter
import android.net.ConnectivityManager
import android.net.ConnectivityManager.NetworkCallback
import android.net.LinkProperties
import android.net.Network
import android.net.NetworkCapabilities
import android.net.NetworkRequest
import android.os.BatteryManager
import android.os.ParcelFileDescriptor
import android.os.PowerManager

/** A VPN also has the transports under it, so it comes first. */
private val KINDS = listOf(
    NetworkCapabilities.TRANSPORT_VPN to "vpn",
    NetworkCapabilities.TRANSPORT_WIFI to "wifi",
    NetworkCapabilities.TRANSPORT_CELLULAR to "cellular",
    NetworkCapabilities.TRANSPORT_ETHERNET to "ethernet",
)

/**
 * Tells [networks] of the phone's networks, proxies, charger and waking, until it is closed. An app needs only one.
 *
 * With [standby], it keeps cellular up beside Wi-Fi, to take over when that is silent or poor.
 */
class NetworkMonitor @JvmOverloads constructor(context: Context, private val standby: Boolean = true) : AutoCloseable {
    val networks = Networks(standby)

    private val context = context.applicationContext
    private val connectivity = checkNotNull(this.context.getSystemService(ConnectivityManager::class.java))

    // Android makes all of a process's network callbacks on one thread.
    private val names = HashMap<Network, String>()
    private var chosen: Network? = null

    private val everyNetwork = object : NetworkCallback() {
        override fun onCapabilitiesChanged(network: Network, has: NetworkCapabilities) {
            val name = names.getOrPut(network) { freeName(has) }
            val isCellular = has.hasTransport(NetworkCapabilities.TRANSPORT_CELLULAR)
            reportChoice()
            networks.up(name, if (isCellular) 1 else 2, Access(network))
            networks.setMetered(name, isCellular || !has.hasCapability(NetworkCapabilities.NET_CAPABILITY_NOT_METERED))
        }

        override fun onLinkPropertiesChanged(network: Network, link: LinkProperties) {
            // For a PAC file, the default proxy is one that Android runs on the phone.
            val proxy = link.httpProxy?.let { if (it.port > 0) it else connectivity.defaultProxy }?.takeIf { it.port > 0 }
            val name = names[network] ?: return
            try {
                networks.setProxy(name, proxy?.run { "$host:$port" }, proxy?.exclusionList.orEmpty().toList())
            } catch (_: HomingException.InvalidInput) {
                networks.setProxy(name, null)
            }
        }

        override fun onBlockedStatusChanged(network: Network, isBlocked: Boolean) {
            if (!isBlocked) networks.wake()
        }

        override fun onLost(network: Network) {
            names.remove(network)?.let(networks::down)
        }
    }

    private val defaultNetwork = object : NetworkCallback() {
        override fun onAvailable(network: Network) {
            chosen = network
            reportChoice()
        }
    }

    /** A request's own callback is not told of every loss, so this one only holds the network. */
    private val cellularRequest = NetworkCallback()

    private val power = object : BroadcastReceiver() {
        override fun onReceive(context: Context, intent: Intent) = when (intent.action) {
            Intent.ACTION_BATTERY_CHANGED -> networks.setCharging(intent.getIntExtra(BatteryManager.EXTRA_PLUGGED, 0) != 0)
            else -> networks.wake()
        }
    }

    init {
        val internet = { NetworkRequest.Builder().addCapability(NetworkCapabilities.NET_CAPABILITY_INTERNET) }
        val withVpns = internet().removeCapability(NetworkCapabilities.NET_CAPABILITY_NOT_VPN)
        connectivity.registerDefaultNetworkCallback(defaultNetwork)
        connectivity.registerNetworkCallback(withVpns.build(), everyNetwork)
        val cellular = internet().addTransportType(NetworkCapabilities.TRANSPORT_CELLULAR)
        if (standby) connectivity.requestNetwork(cellular.build(), cellularRequest)
        val actions = listOf(Intent.ACTION_BATTERY_CHANGED, Intent.ACTION_SCREEN_ON, PowerManager.ACTION_DEVICE_IDLE_MODE_CHANGED)
        this.context.registerReceiver(power, IntentFilter().apply { actions.forEach(::addAction) })
    }

    private val closing = lazy {
        listOfNotNull(everyNetwork, defaultNetwork, cellularRequest.takeIf { standby })
            .forEach { connectivity.unregisterNetworkCallback(it) }
        this.context.unregisterReceiver(power)
    }

    override fun close() = closing.value

    private fun reportChoice() = networks.systemChose(names[chosen].orEmpty())

    /** Dispatch sees this name. A second Wi-Fi is `wifi-2`. */
    private fun freeName(has: NetworkCapabilities): String {
        val kind = KINDS.find { has.hasTransport(it.first) }?.second ?: "other"
        return generateSequence(1, Int::inc).map { if (it == 1) kind else "$kind-$it" }.first { it !in names.values }
    }
}

private class Access(private val network: Network) : NetworkAccess {
    override fun bind(descriptor: Int) = ParcelFileDescriptor.fromFd(descriptor).use { network.bindSocket(it.fileDescriptor) }

    override fun resolve(host: String) = network.getAllByName(host).mapNotNull { it.hostAddress }
}
