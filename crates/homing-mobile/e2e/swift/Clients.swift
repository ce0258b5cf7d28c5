// URLSession and a plain descriptor on the courier's session, against the services of services.py.

import Foundation
import FoundationNetworking
import Homing
import Synchronization

private let session = {
    let configuration = URLSessionConfiguration.ephemeral
    configuration.protocolClasses?.insert(ServiceURLProtocol.self, at: 0)
    configuration.urlCache = nil
    return URLSession(configuration: configuration, delegate: collector, delegateQueue: nil)
}()

private let collector = Collector()

/// On Linux, `URLSession.data` keeps only the last piece that a `URLProtocol` gives it.
private final class Collector: NSObject, URLSessionDataDelegate {
    private let loads = Mutex<[Int: (body: Data, caller: CheckedContinuation<(Data, URLResponse), Error>)]>([:])

    func load(_ request: URLRequest, cancelAfter: TimeInterval? = nil) async throws -> (Data, URLResponse) {
        let task = session.dataTask(with: request)
        return try await withCheckedThrowingContinuation { caller in
            loads.withLock { $0[task.taskIdentifier] = (Data(), caller) }
            task.resume()
            if let cancelAfter { DispatchQueue.global().asyncAfter(deadline: .now() + cancelAfter) { task.cancel() } }
        }
    }

    func urlSession(_: URLSession, dataTask task: URLSessionDataTask, didReceive piece: Data) {
        loads.withLock { $0[task.taskIdentifier]?.body.append(piece) }
    }

    func urlSession(_: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
        guard let (body, caller) = loads.withLock({ $0.removeValue(forKey: task.taskIdentifier) }) else { return }
        caller.resume(with: error.map(Result.failure) ?? .success((body, task.response!)))
    }
}

func outcome(_ url: URL, timeout: TimeInterval = 60, cancelAfter: TimeInterval? = nil) async -> String {
    var request = URLRequest(url: url)
    request.timeoutInterval = timeout
    do {
        let (body, response) = try await collector.load(request, cancelAfter: cancelAfter) as! (Data, HTTPURLResponse)
        return "\(response.statusCode) \(response.value(forHTTPHeaderField: "A") ?? "") \(String(decoding: body, as: UTF8.self))"
    } catch {
        return "\((error as NSError).code)"
    }
}

/// Has the service `raw` give each response to the system's HTTP client and to ours.
func compareResponses(_ courier: Courier, direct: URL) async throws {
    let responses = [
        "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nA:  b:c\r\n\r\nhi",
        "HTTP/1.0 404 Not Found\r\n\r\nto the end",
        "HTTP/1.1 204 No Content\r\n\r\n",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 201 Created\r\ncontent-length: 0\r\n\r\n",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nA;x=y\r\n0123456789\r\n1\r\n!\r\n0\r\n\r\n",
    ]
    let ours = try courier.url(service: "raw")
    let path = { (bytes: [UInt8]) in bytes.map { String(format: "%02x", $0) }.joined() }
    for (number, response) in responses.map({ Array($0.utf8) }).enumerated() {
        let whole = await outcome(direct.appending(path: path(response)))
        await say("trial \(number): \(whole): \(outcome(ours.appending(path: path(response))))")
        // No damage may crash the app, and no cut may pass for a whole response, unless its end is the stream's.
        for place in response.indices.dropFirst() {
            let cut = await outcome(ours.appending(path: path(Array(response[..<place]))))
            precondition(cut == whole || cut == "-1005" || number == 1, cut)
            var damaged = response
            damaged[place] = Array("-\r\n:f\u{0}é".utf8)[place % 8]
            let ending = await outcome(ours.appending(path: path(damaged)))
            precondition(ending != "-1001", "\(damaged) hung")
        }
    }
    await say("trial timeout: \(outcome(direct, timeout: 1)): \(outcome(ours, timeout: 1))")
    await say("trial cancel: \(outcome(direct, cancelAfter: 0.2)): \(outcome(ours, cancelAfter: 0.2))")
    for service in ["gone", "unlisted"] {
        try await say("trial \(service): \(outcome(URL(string: "http://\(direct.host!):1")!)): \(outcome(courier.url(service: service)))")
    }
}

/// While there is no network, one request has a timeout and another is cancelled.
func tryConnecting(_ url: URL, timeout: TimeInterval, cancelAfter: TimeInterval) async {
    await say("offline \(outcome(url, timeout: timeout)) \(outcome(url, cancelAfter: cancelAfter))")
}

@discardableResult private func fetch(_ url: URL, upload: Data? = nil, streams: Bool = false) async throws -> Data {
    var request = URLRequest(url: url)
    if let upload {
        request.httpMethod = "PUT"
        if streams { request.httpBodyStream = InputStream(data: upload) } else { request.httpBody = upload }
    }
    let (body, response) = try await collector.load(request)
    precondition((response as! HTTPURLResponse).statusCode < 300)
    return body
}

func talkHTTP(_ root: URL) async throws {
    for number in 0... {
        let (body, file) = (Data(repeating: UInt8(number % 256), count: 100_000), root.appending(path: "files/ann"))
        try await fetch(file, upload: body, streams: number % 2 == 0)
        let (back, who) = try await (fetch(file), fetch(root))
        precondition(back == body && who.starts(with: "ann on".utf8))
        say("progress api \(number)")
    }
}

final class Complaint: DescriptorListener {
    func failed(error: HomingError) { say("mqtt failed: \(error)") }
}

/// Sends MQTT's CONNECT, and then its pings.
func talkMQTT(_ socket: ServiceSocket) throws {
    try socket.connect(timeoutMs: 0)
    let broker = FileHandle(fileDescriptor: try socket.detachDescriptor(listener: Complaint()))
    for number in 0... {
        let (question, answer): ([UInt8], [UInt8]) =
            number == 0 ? ([16, 12, 0, 4, 77, 81, 84, 84, 4, 2, 0, 0, 0, 0], [32, 2, 0, 0]) : ([192, 0], [208, 0])
        try broker.write(contentsOf: question)
        precondition(broker.readData(ofLength: answer.count) == Data(answer))
        say("progress mqtt \(number)")
        Thread.sleep(forTimeInterval: 0.01)
    }
}

/// Prints the median time of each kind of request, in microseconds.
func timeRequests(_ root: URL) async throws {
    func median(_ count: Int, _ url: URL, upload: Data? = nil) async throws -> Int {
        var times: [Duration] = []
        for _ in 0..<count { times.append(try await ContinuousClock().measure { try await fetch(url, upload: upload) }) }
        return Int(times.sorted()[count / 2] / .microseconds(1))
    }
    let large = root.appending(path: "files/large")
    try await say("times \(median(1000, root)) - \(median(5, large, upload: Data(count: 20_000_000))) \(median(5, large))")
}

let isWorking = Atomic(false)
let isImpatient = Atomic(false)

/// Keeps three requests under way, and a long poll, for restarts.py.
func startWork(_ root: URL) {
    isWorking.store(true, ordering: .relaxed)
    Task.detached { while true { _ = await outcome(root) } }
    for lane in 1...3 {
        Task.detached {
            for number in 0... {
                let name = "urlsession/\(lane)-\(number)"
                var request = URLRequest(url: root.appendingPathComponent(name))
                (request.httpMethod, request.httpBody) = ("POST", Data("x".utf8))
                do {
                    if try await collector.load(request).0 != Data(name.utf8) { say("failed \(name)") }
                } catch {
                    say("failed \(name) \(error)")
                }
            }
        }
    }
}
