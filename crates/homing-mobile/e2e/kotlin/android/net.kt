// This folder stands in for as much of Android as the network monitor uses. A network is a Linux link.

package android.net

import com.sun.jna.Library
import com.sun.jna.Native
import java.net.InetAddress

interface Libc : Library {
    fun setsockopt(descriptor: Int, level: Int, option: Int, value: String, length: Int): Int
}

class Network(val link: String) {
    private val libc = Native.load("c", Libc::class.java)

    fun bindSocket(descriptor: Int) {
        val (socketLevel, bindToDevice) = 1 to 25
        check(libc.setsockopt(descriptor, socketLevel, bindToDevice, link, link.length) == 0)
    }

    fun getAllByName(host: String) = InetAddress.getAllByName(host)
}

class NetworkCapabilities(private val link: String) {
    fun hasTransport(transport: String) = transport == link

    fun hasCapability(capability: String) = capability != NET_CAPABILITY_NOT_METERED || link != TRANSPORT_CELLULAR

    companion object {
        const val TRANSPORT_CELLULAR = "cellular"
        const val TRANSPORT_ETHERNET = "ethernet"
        const val TRANSPORT_VPN = "vpn"
        const val TRANSPORT_WIFI = "wifi"
        const val NET_CAPABILITY_INTERNET = "internet"
        const val NET_CAPABILITY_NOT_METERED = "not metered"
        const val NET_CAPABILITY_NOT_VPN = "not a VPN"
    }
}

class NetworkRequest {
    class Builder {
        fun addCapability(capability: String) = this
        fun removeCapability(capability: String) = this
        fun addTransportType(transport: String) = this
        fun build() = NetworkRequest()
    }
}

class ProxyInfo(val host: String, val port: Int, val exclusionList: Array<String>? = null)

class LinkProperties(val httpProxy: ProxyInfo?)

object ConnectivityManager {
    open class NetworkCallback {
        open fun onAvailable(network: Network) {}
        open fun onCapabilitiesChanged(network: Network, has: NetworkCapabilities) {}
        open fun onLinkPropertiesChanged(network: Network, link: LinkProperties) {}
        open fun onBlockedStatusChanged(network: Network, isBlocked: Boolean) {}
        open fun onLost(network: Network) {}
    }

    val defaultProxy: ProxyInfo? = null
    private val up = HashMap<String, Network>()
    private lateinit var everyNetwork: NetworkCallback
    private lateinit var defaultNetwork: NetworkCallback

    fun registerNetworkCallback(request: NetworkRequest, callback: NetworkCallback) { everyNetwork = callback }
    fun registerDefaultNetworkCallback(callback: NetworkCallback) { defaultNetwork = callback }
    fun requestNetwork(request: NetworkRequest, callback: NetworkCallback) {}
    fun unregisterNetworkCallback(callback: NetworkCallback) {}

    fun join(link: String) = with(everyNetwork) {
        val network = up.getOrPut(link) { Network(link) }
        onCapabilitiesChanged(network, NetworkCapabilities(link))
        onLinkPropertiesChanged(network, LinkProperties(null))
        onBlockedStatusChanged(network, false)
        choose()
    }

    fun leave(link: String) = everyNetwork.onLost(up.remove(link)!!).also { choose() }

    fun setProxy(link: String, proxy: ProxyInfo) = everyNetwork.onLinkPropertiesChanged(up[link]!!, LinkProperties(proxy))

    private fun choose() = (up["wifi"] ?: up["cellular"])?.let(defaultNetwork::onAvailable)
}
