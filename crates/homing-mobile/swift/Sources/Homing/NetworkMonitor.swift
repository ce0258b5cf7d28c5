import Foundation

#if os(iOS)
    import CFNetwork
    import Combine
    import Network
    import UIKit
#endif

/// Tells `networks` of the phone's networks, proxy, charger and waking, for as long as it is kept. An app needs only one.
@MainActor public final class NetworkMonitor {
    public nonisolated let networks: Networks

    /// The name that dispatch sees for each interface. A second cellular one is `cellular-2`.
    private var names: [String: String] = [:]

    /// With `standby`, the second network takes over when the first is silent or poor.
    public init(standby: Bool = true) {
        networks = Networks(standby: standby)
        #if os(iOS)
            watchPaths()
            watchPower()
        #endif
    }

    /// `interfaces` come in the system's own order, and `proxy` is the first one's.
    func report(_ interfaces: [(name: String, kind: String)], proxy: String?) {
        var (gone, seen) = (names, Set<String>())
        for (place, interface) in interfaces.enumerated() where seen.insert(interface.name).inserted {
            let choices = (1...).lazy.map { $0 == 1 ? interface.kind : "\(interface.kind)-\($0)" }
            let name = names[interface.name] ?? choices.first { !names.values.contains($0) }!
            guard (try? networks.interfaceUp(name: name, preference: Int32(-place), device: interface.name)) != nil
            else { continue }
            (names[interface.name], gone[interface.name]) = (name, nil)
            networks.setMetered(name: name, metered: interface.kind == "cellular")
            try? networks.setProxy(name: name, url: place == 0 ? proxy : nil)
        }
        for (interface, name) in gone {
            names[interface] = nil
            networks.down(name: name)
        }
    }

    #if os(iOS)
        private var watches: [AnyCancellable] = []

        private func watchPaths() {
            let kinds: [NWInterface.InterfaceType: String] = [.wifi: "wifi", .cellular: "cellular", .wiredEthernet: "ethernet"]
            let paths = NWPathMonitor()
            paths.pathUpdateHandler = { [weak self] path in
                guard let self else { return }
                let system = CFNetworkCopySystemProxySettings()?.takeRetainedValue() as? [String: Any] ?? [:]
                let proxy = system["HTTPProxy"].map { "\($0):\(system["HTTPPort"] ?? 80)" }
                let interfaces = path.availableInterfaces.map { (name: $0.name, kind: kinds[$0.type] ?? "other") }
                MainActor.assumeIsolated { self.report(interfaces, proxy: proxy) }
            }
            paths.start(queue: .main)
            watches.append(AnyCancellable { @Sendable in paths.cancel() })
        }

        private func watchPower() {
            let reportCharger = { [networks] in
                networks.setCharging(charging: [.charging, .full].contains(UIDevice.current.batteryState))
            }
            UIDevice.current.isBatteryMonitoringEnabled = true
            reportCharger()
            watch(UIDevice.batteryStateDidChangeNotification) { reportCharger() }
            watch(UIApplication.willEnterForegroundNotification) { [networks] in networks.wake() }
        }

        private func watch(_ name: Notification.Name, _ react: @escaping @MainActor () -> Void) {
            let news = NotificationCenter.default.publisher(for: name).receive(on: DispatchQueue.main)
            watches.append(news.sink { _ in MainActor.assumeIsolated(react) })
        }
    #endif
}
