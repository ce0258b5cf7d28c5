import Foundation

#if canImport(FoundationNetworking)
    import FoundationNetworking
#endif

extension Courier {
    /// The root URL of a named service, for a `URLSession` whose configuration has `ServiceURLProtocol`.
    /// It names this courier, so a request can never go out as the next driver's.
    public func url(service: String) throws -> URL {
        _ = try socket(service: service)
        return Routes.shared.url(courier: self, service: service)
    }
}

/// A `URLProtocol` is made from its class alone, so it looks its URL's port up here.
private final class Routes: @unchecked Sendable {
    struct Route {
        weak var courier: Courier?
        let service: String
    }

    static let shared = Routes()
    private let lock = NSLock()
    private var routes: [Route] = []

    func url(courier: Courier, service: String) -> URL {
        lock.withLock {
            let index = routes.firstIndex { $0.courier === courier && $0.service == service } ?? routes.count
            if index == routes.count { routes.append(Route(courier: courier, service: service)) }
            return URL(string: "homing://localhost:\(index + 1)/")!
        }
    }

    func socket(for url: URL?) -> ServiceSocket? {
        let index = (url?.port ?? 0) - 1
        guard let route = lock.withLock({ routes.indices.contains(index) ? routes[index] : nil }) else { return nil }
        return try? route.courier?.socket(service: route.service)
    }
}

/// Carries the requests for a `Courier.url(service:)` over that courier's session, each on a stream of its own.
public final class ServiceURLProtocol: URLProtocol {
    private var socket: ServiceSocket?

    public override class func canInit(with request: URLRequest) -> Bool { request.url?.scheme == "homing" }

    public override class func canonicalRequest(for request: URLRequest) -> URLRequest { request }

    public override func startLoading() {
        socket = Routes.shared.socket(for: request.url)
        nonisolated(unsafe) let loader = self
        // A queue of its own reuses threads, and takes none of the few that the global queues share.
        DispatchQueue(label: "homing.request").async { loader.load() }
    }

    public override func stopLoading() { socket?.abort() }

    private func load() {
        do {
            guard let socket else { throw URLError(.cannotFindHost) }
            defer { socket.abort() }
            var exchange = HTTPExchange(socket: socket, request: request)
            try exchange.send()
            let response = try exchange.readResponse()
            client?.urlProtocol(self, didReceive: response, cacheStoragePolicy: .notAllowed)
            try exchange.readBody(of: response) { client?.urlProtocol(self, didLoad: $0) }
            socket.shutdownOutput()
            client?.urlProtocolDidFinishLoading(self)
        } catch HomingError.StreamEnded {
            // The task was cancelled, and has said so itself.
        } catch let error as HomingError {
            client?.urlProtocol(self, didFailWithError: URLError(error.urlCode, userInfo: [NSUnderlyingErrorKey: error]))
        } catch {
            client?.urlProtocol(self, didFailWithError: error)
        }
    }
}

extension HomingError {
    fileprivate var urlCode: URLError.Code {
        switch self {
        case .TimedOut: .timedOut
        case .ServiceRefused: .cannotConnectToHost
        case .TokenRefused, .MalformedToken: .userAuthenticationRequired
        case .NoSession(.tls): .secureConnectionFailed
        default: .networkConnectionLost
        }
    }
}
