// A driver's app that takes commands on its input and prints what happens. job.py drives it.

import Foundation

func say(_ line: String) {
    FileHandle.standardOutput.write(Data("\(line)\n".utf8))
}

func text(_ path: String) throws -> String {
    try String(contentsOfFile: path, encoding: .utf8)
}

final class Login: TokenProvider {
    let file: String

    init(file: String) { self.file = file }

    func token() async throws -> String {
        defer { say("token") }
        return try text(file).trimmingCharacters(in: .newlines)
    }
}

func untilShutdown(_ step: @escaping @Sendable () async throws -> Void) -> Task<Void, Error> {
    Task {
        do {
            while true { try await step() }
        } catch HomingError.ShutDown {}
    }
}

extension ItemId {
    var path: String { delivery + (name.map { "/\($0)" } ?? "") }

    init(path: String) {
        let parts = path.components(separatedBy: "/")
        self.init(delivery: parts[0], name: parts.dropFirst().first)
    }
}

/// Sends `data` to an echo service on a plain stream, and says what came back.
func echo(_ client: StreamClient, _ data: Data) async throws -> String {
    do {
        let stream = try await client.openStream()
        async let written: Void = {
            try await stream.write(data: data)
            try await stream.finish()
        }()
        var back = Data()
        while let piece = try await stream.read() { back += piece }
        try await written
        return back == data ? "same" : "different"
    } catch HomingError.NoSession(.tls) {
        return "untrusted"
    }
}

func obey(_ words: [String], _ settings: Settings, _ networks: Networks, _ courier: Courier) async throws {
    switch words[0] {
    case "up": try networks.interfaceUp(name: words[1], preference: Int32(words[2])!)
    case "down": networks.down(name: words[1])
    case "charging": networks.setCharging(charging: true)
    case "proxy": try networks.setProxy(name: words[1], url: words.dropFirst(2).first)
    case "state":
        let state = courier.linkState()
        say("on \(state.network ?? "") by \(state.byTcp ? "tcp" : "udp")")
    case "wake": networks.wake()
    case "ping": try await courier.ping(data: Data(words[1].utf8))
    case "photo":
        try await courier.queuePhoto(delivery: words[1], photo: Data(contentsOf: URL(filePath: words[2])))
        say("queued \(words[1])")
    case "item":
        let (body, priorities) = (try Data(contentsOf: URL(filePath: words[2])), ["low": ItemPriority.low, "high": .high])
        try await courier.queueItem(
            item: Item(id: ItemId(path: words[1]), body: body, headers: ["content-type": words[3]], priority: priorities[words[4]]))
        say("queued \(words[1])")
    case "withdraw": say("withdrawn \(try await courier.cancelItem(id: ItemId(path: words[1])))")
    case "heard": say("heard \(courier.linkState().heardAgo.map { Int($0 * 1000) } ?? -1)")
    case "list": say("waiting \(try courier.queuedItems().map(\.path).joined(separator: ","))")
    case "echo":
        var own = settings
        (own.roots, own.identity) = (try text(words[2]), try text(words[3]))
        let client = try StreamClient(settings: own, alpn: "homing/tcp", networks: networks)
        say("echo \(try await echo(client, Data(contentsOf: URL(filePath: words[1]))))")
        await client.shutdown()
    default: break
    }
}

@main struct Phone {
    static func main() async throws {
        let arguments = CommandLine.arguments
        let networks = Networks()
        let settings = Settings(address: arguments[1], serverName: "localhost")
        let courier = try Courier(
            settings: settings, folder: arguments[2], tokens: Login(file: arguments[3]), networks: networks,
            driver: arguments[4])

        let readers = [
            untilShutdown {
                let update = String(decoding: try await courier.nextUpdate(), as: UTF8.self)
                say("update \(update)")
                if FileManager.default.fileExists(atPath: "hang") { try await Task.sleep(for: .seconds(3600)) }
                try courier.confirmUpdate()
                say("confirmed \(update)")
            },
            untilShutdown {
                let outcome = try await courier.peekItemOutcome()
                say(outcome.refusal.map { "refused \(outcome.id.path) \($0)" } ?? "receipt \(outcome.id.path)")
                try courier.confirmItemOutcome()
            },
            untilShutdown { for item in try await courier.nextProgress() { say("progress \(item.id.path) \(item.sent)") } },
            untilShutdown {
                switch try await courier.nextEvent() {
                case .connected(let session, let network): say("connected \(session) on \(network)")
                case .tokenRefused: say("token refused")
                case .moved(let network): say("moved \(network)")
                case .standbyReady(let network): say("standby \(network)")
                default: break
                }
            },
        ]

        while let words = readLine()?.components(separatedBy: " ") {
            do {
                try await obey(words, settings, networks, courier)
            } catch HomingError.InvalidInput {
                say("invalid \(words[0])")
            }
        }
        await courier.shutdown()
        for reader in readers { try await reader.value }
    }
}
