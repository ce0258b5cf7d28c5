// A driver's app that takes commands on its input and prints what happens. The scripts beside this folder drive it.

import Foundation
import HomingSample

@testable import Homing
import Synchronization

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

/// The links that are up, as iOS would order them.
@MainActor var links: [(name: String, kind: String)] = []

@MainActor func obey(_ words: [String], _ settings: Settings, _ monitor: NetworkMonitor, _ courier: Courier) async throws {
    let networks = monitor.networks
    switch words[0] {
    case "up", "down":
        links.removeAll { $0.name == words[1] }
        if words[0] == "up" { links.insert((words[1], words[1]), at: words[1] == "wifi" ? 0 : links.count) }
        monitor.report(links, proxy: nil)
    case "charging": networks.setCharging(charging: true)
    case "proxy": monitor.report(links, proxy: words[2])
    case "state":
        let state = courier.linkState()
        say("on \(state.network ?? "") by \(state.byTcp ? "tcp" : "udp")")
    case "wake": networks.wake()
    case "latest": try await courier.setLatest(key: words[1], value: Data(words[2].utf8))
    case "watch":
        courier.setWatching(watching: words[1] == "always" ? .always : .never)
        say("watching \(words[1])")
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
    case "offline":
        try await tryConnecting(courier.url(service: "raw"), timeout: Double(words[1])! / 1000, cancelAfter: Double(words[2])! / 1000)
    case "hold": Task.detached { try await say("held \(outcome(courier.url(service: "raw")))") }
    case "shutdown": await courier.shutdown()
    case "compare":
        try await compareResponses(courier, direct: URL(string: "http://\(words[1]):\(words[2])/")!)
        say("compared")
    case "talk":
        Task.detached { try! await talkHTTP(courier.url(service: "api")) }
        Thread.detachNewThread { try! talkMQTT(courier.socket(service: "mqtt")) }
    case "work":
        startWork(try courier.url(service: "api"))
    case "impatient":
        isImpatient.store(true, ordering: .relaxed)
        say("impatient")
    case "time":
        try await timeRequests(words[1] == "homing" ? courier.url(service: "api") : URL(string: words[2])!)
        say("timed")
    case "sample":
        Task.detached {
            try! await workShift(
                settings: settings, folder: URL(filePath: "sample"), networks: networks, driver: words[1], token: words[2], show: say)
        }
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
        let monitor = NetworkMonitor()
        let settings = Settings(address: arguments[1], serverName: "localhost")
        let courier = try Courier(
            settings: settings, folder: arguments[2], tokens: Login(file: arguments[3]), networks: monitor.networks,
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
                case .draining: say("draining")
                case .replaced(_, let stalled):
                    say("replaced \(stalled ? "stalled" : "working")")
                    if isImpatient.load(ordering: .relaxed) || isWorking.load(ordering: .relaxed) && !stalled {
                        courier.closeStalledSessions()
                    }
                default: break
                }
            },
        ]

        while let words = readLine()?.components(separatedBy: " ") {
            do {
                try await obey(words, settings, monitor, courier)
            } catch HomingError.InvalidInput {
                say("invalid \(words[0])")
            }
        }
        await courier.shutdown()
        for reader in readers { try await reader.value }
    }
}
