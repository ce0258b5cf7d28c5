import Foundation

#if canImport(FoundationNetworking)
    import FoundationNetworking
#endif

/// The size of a streamed body's pieces, and the most that a response's head may take.
private let bufferBytes = 64 << 10

/// One request and its response, in HTTP/1.1. Its calls block.
struct HTTPExchange {
    let socket: ServiceSocket
    let request: URLRequest
    var unread = Data()

    private var timeoutMs: UInt32 { UInt32(max(0, min(request.timeoutInterval * 1000, Double(UInt32.max)))) }

    func send() throws {
        let head = try head()
        try socket.connect(timeoutMs: timeoutMs)
        do {
            try socket.write(data: Data(head.utf8), timeoutMs: timeoutMs)
            try socket.write(data: request.httpBody ?? Data(), timeoutMs: timeoutMs)
            if let stream = request.httpBodyStream { try send(stream) }
        } catch HomingError.StreamAborted {
            // A service may answer before it has read the whole request.
        }
    }

    private var bodyLength: String? {
        if request.httpBodyStream != nil { return request.value(forHTTPHeaderField: "Content-Length") }
        return "\(request.httpBody?.count ?? 0)"
    }

    private func head() throws -> String {
        guard let url = request.url.flatMap({ URLComponents(url: $0, resolvingAgainstBaseURL: true) })
        else { throw URLError(.badURL) }
        var fields = ["host": "localhost"]
        for (name, value) in request.allHTTPHeaderFields ?? [:] { fields[name.lowercased()] = value }
        // URLSession unpacks only what its own protocols fetch.
        fields["accept-encoding"] = "identity"
        fields["content-length"] = bodyLength
        fields["transfer-encoding"] = bodyLength == nil ? "chunked" : nil
        let path = url.percentEncodedPath.isEmpty ? "/" : url.percentEncodedPath
        let target = path + (url.percentEncodedQuery.map { "?\($0)" } ?? "")
        let lines = ["\(request.httpMethod ?? "GET") \(target) HTTP/1.1"] + fields.map { "\($0): \($1)" }
        guard !lines.joined().utf8.contains(where: "\r\n".utf8.contains) else { throw URLError(.badURL) }
        return lines.joined(separator: "\r\n") + "\r\n\r\n"
    }

    private func send(_ body: InputStream) throws {
        body.open()
        defer { body.close() }
        var (buffer, count) = ([UInt8](repeating: 0, count: bufferBytes), 0)
        repeat {
            count = body.read(&buffer, maxLength: bufferBytes)
            guard count >= 0 else { throw body.streamError ?? URLError(.requestBodyStreamExhausted) }
            var piece = Data(buffer[..<count])
            if bodyLength == nil { piece = Data("\(String(count, radix: 16))\r\n".utf8) + piece + Data("\r\n".utf8) }
            try socket.write(data: piece, timeoutMs: timeoutMs)
        } while count > 0
    }

    /// Passes over interim responses.
    mutating func readResponse() throws -> HTTPURLResponse {
        while true {
            let lines = try read(through: "\r\n\r\n").components(separatedBy: "\r\n")
            let words = lines[0].split(separator: " ")
            let pairs = lines.dropFirst().map { line in
                let name = line.prefix { $0 != ":" }
                return (name.lowercased(), line.dropFirst(name.count + 1).trimmingCharacters(in: .whitespaces))
            }
            let fields = Dictionary(pairs) { "\($0), \($1)" }
            guard words.count > 1, words[0].hasPrefix("HTTP/1."), let status = Int(words[1]), let url = request.url,
                let response = HTTPURLResponse(url: url, statusCode: status, httpVersion: "HTTP/1.1", headerFields: fields)
            else { throw URLError(.badServerResponse) }
            if status >= 200 { return response }
        }
    }

    mutating func readBody(of response: HTTPURLResponse, into take: (Data) -> Void) throws {
        if request.httpMethod == "HEAD" || [204, 304].contains(response.statusCode) { return }
        if let coding = response.value(forHTTPHeaderField: "Transfer-Encoding") {
            guard coding.lowercased() == "chunked" else { throw URLError(.badServerResponse) }
            while true {
                let size = Int(try read(through: "\r\n").prefix { $0.isHexDigit }, radix: 16)
                if size == 0 { return }
                try read(size, into: take)
                guard try read(through: "\r\n").isEmpty else { throw URLError(.badServerResponse) }
            }
        } else if let length = response.value(forHTTPHeaderField: "Content-Length") {
            try read(Int(length), into: take)
        } else {
            repeat { try read(unread.count, into: take) } while try readMore()
        }
    }

    private mutating func read(_ count: Int?, into take: (Data) -> Void) throws {
        guard var left = count, left >= 0 else { throw URLError(.badServerResponse) }
        while left > 0 {
            guard try !unread.isEmpty || readMore() else { throw URLError(.networkConnectionLost) }
            let piece = unread.prefix(left)
            (unread, left) = (unread.dropFirst(piece.count), left - piece.count)
            take(Data(piece))
        }
    }

    private mutating func read(through end: String) throws -> String {
        while true {
            if let found = unread.range(of: Data(end.utf8)) {
                defer { unread = unread[found.upperBound...] }
                return String(decoding: unread[..<found.lowerBound], as: UTF8.self)
            }
            guard unread.count < bufferBytes else { throw URLError(.badServerResponse) }
            guard try readMore() else { throw URLError(.networkConnectionLost) }
        }
    }

    /// False at the stream's end.
    private mutating func readMore() throws -> Bool {
        let buffer = try socket.read(timeoutMs: timeoutMs)
        unread = unread.isEmpty ? buffer : Data(unread) + buffer
        return !buffer.isEmpty
    }
}
