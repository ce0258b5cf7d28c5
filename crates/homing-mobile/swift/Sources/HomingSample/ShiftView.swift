#if os(iOS)
    import Homing
    import SwiftUI

    /// The whole sample. Put it in a new app's `WindowGroup`.
    public struct ShiftView: View {
        @State private var address = ""
        @State private var driver = ""
        @State private var token = ""
        @State private var roots = ""
        @State private var isOnShift = false
        @State private var log = ""

        public init() {}

        public var body: some View {
            Form {
                TextField("Fleet's host:port", text: $address)
                TextField("Driver", text: $driver)
                TextField("Token", text: $token)
                Section("Roots in PEM, for a private fleet") { TextEditor(text: $roots) }
                Toggle("On shift", isOn: $isOnShift)
                Text(log)
            }
            .textInputAutocapitalization(.never)
            .task(id: isOnShift) { if isOnShift { await work() } }
        }

        private func work() async {
            let monitor = NetworkMonitor()
            defer { withExtendedLifetime(monitor) {} }
            let home = FileManager.default.urls(for: .applicationSupportDirectory, in: .userDomainMask)[0]
            let folder = home.appendingPathComponent("driver-\(driver.addingPercentEncoding(withAllowedCharacters: .alphanumerics)!)")
            do {
                try await workShift(
                    settings: .init(address: address, roots: roots.isEmpty ? nil : roots), folder: folder,
                    networks: monitor.networks, driver: driver, token: token
                ) { @MainActor line in log += "\(line)\n" }
            } catch {
                log += "\(error)\n"
            }
        }
    }
#endif
