import Foundation
import Homing

#if canImport(FoundationNetworking)
    import FoundationNetworking
#endif

/// A real app asks its login service here.
private final class FixedToken: TokenProvider {
    let text: String

    init(_ text: String) { self.text = text }

    func token() async throws -> String { text }
}

/// Reports one stop, calls the service `api`, and shows updates and receipts until it is cancelled.
public func workShift(
    settings: Settings, folder: URL, networks: Networks, driver: String, token: String,
    show: @escaping @Sendable (String) async -> Void
) async throws {
    let courier = try Courier(
        settings: settings, folder: folder.path, tokens: FixedToken(token), networks: networks, driver: driver)
    try await courier.queueItem(item: Item(id: ItemId(delivery: "parcel-1", name: "status"), body: Data("left at the door".utf8)))
    Task {
        while true {
            await show("Update: \(String(decoding: try await courier.peekUpdate(), as: UTF8.self))")
            try courier.confirmUpdate()
        }
    }
    Task {
        while true {
            let outcome = try await courier.peekItemOutcome()
            await show("\(outcome.id.delivery): \(outcome.refusal.map { "\($0)" } ?? "stored")")
            try courier.confirmItemOutcome()
        }
    }

    let configuration = URLSessionConfiguration.ephemeral
    configuration.protocolClasses = [ServiceURLProtocol.self]
    do {
        let (body, _) = try await URLSession(configuration: configuration).data(from: courier.url(service: "api"))
        await show("API: \(String(decoding: body.prefix(200), as: UTF8.self))")
    } catch {
        await show("API: \(error)")
    }

    while (try? await Task.sleep(nanoseconds: 3_600_000_000_000)) != nil {}
    await courier.shutdown()  // This ends the two readers.
}
