"""An S3 service in memory, whose faults a case chooses. It checks no signature."""

import contextlib
import threading
import time
from collections.abc import Callable
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

from rig.bucket import PORT

# Each key's bytes, and when they were written.
Objects = dict[str, tuple[bytes, float]]
Answer = tuple[int, bytes]
NO_KEY: Answer = 404, b"<Error><Code>NoSuchKey</Code></Error>"


class Service(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, refuses_overwrites: bool = True) -> None:
        super().__init__(("127.0.0.1", PORT), Request)
        self.objects: Objects = {}
        self.refuses_overwrites = refuses_overwrites
        # The bucket that a request for a key reaches.
        self.route: Callable[[str], Objects] = lambda _: self.objects
        # Runs between a request's effect and its answer, and gets its method and key.
        self.hold: Callable[[str, str], object] = lambda *_: None
        # While this is set, a front gives a page with this status in place of every answer.
        self.page: int | None = None
        # The prefix of each listing, and the key after which it began.
        self.listed: list[tuple[str, str]] = []
        self.lock = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()


def listing(objects: Objects, prefix: str, after: str) -> bytes:
    entries = (
        f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><LastModified>"
        f"{time.strftime('%FT%TZ', time.gmtime(at))}</LastModified></Contents>"
        for key, (body, at) in sorted(objects.items())
        if key.startswith(prefix) and key > after
    )
    return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()


class Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Service

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def serve(self) -> None:
        url, size = urlsplit(self.path), int(self.headers.get("content-length", 0))
        key = unquote(url.path).removeprefix("/photos").removeprefix("/")
        query = parse_qs(url.query)
        prefix, after = (query.get(it, [""])[0] for it in ("prefix", "start-after"))
        if len(body := self.rfile.read(size)) < size:
            return
        if page := self.server.page:
            return self.answer(page, b"<html>Back soon</html>", 0.0, '"5f3a-16"')
        with self.server.lock:
            objects = self.server.route(key or prefix)
            if key:
                status, body = self.act(objects, key, body)
            else:
                self.server.listed.append((prefix, after))
                status, body = 200, listing(objects, prefix, after)
            written = objects.get(key, (b"", 0.0))[1]
        self.server.hold(self.command, key)
        self.answer(status, body, written, f'"{1:032}"')

    def answer(self, status: int, body: bytes, written: float, tag: str) -> None:
        self.send_response_only(status)
        self.send_header("content-length", str(len(body)))
        self.send_header("last-modified", formatdate(written, usegmt=True))
        self.send_header("etag", tag)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        if self.command in ("GET", "HEAD"):
            return (200, objects[key][0]) if key in objects else NO_KEY
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, b""
        if (
            "if-none-match" in self.headers
            and self.server.refuses_overwrites
            and key in objects
        ):
            return 412, b""
        if source := unquote(self.headers.get("x-amz-copy-source", "")):
            if (found := objects.get(source.partition("photos/")[2])) is None:
                return NO_KEY
            body = found[0]
        objects[key] = body, time.time()
        return 200, b"<CopyObjectResult/>" if source else b""

    do_GET = do_HEAD = do_PUT = do_DELETE = serve
