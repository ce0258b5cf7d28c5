"""A token in a request is judged as one in a session is."""

import base64
import hashlib
import json
import struct
import time

from faults.kit import issuer, web
from faults.kit.signatures import key_file
from faults.kit.web import FILE, Service, bearing, head, read_head
from rig.case import case, expect, expect_soon, need


def receipt(driver: str, delivery: str, name: str, size: int) -> str:
    """As docs/courier-protocol.md gives it."""
    names = [bytes([len(it.encode())]) + it.encode() for it in (driver, delivery)]
    text = b"".join([*names, struct.pack(">Q", size), name.encode()])
    return hashlib.sha256(text).hexdigest()


def digest_of(body: bytes) -> dict[str, str]:
    text = base64.b64encode(hashlib.sha256(body).digest()).decode()
    return {"content-digest": f"sha-256=:{text}:"}


@case()
def bearer_outlasts_its_token(control: bool) -> None:
    """Ann is revoked and Bob's token expires, while each has a chat. In the control neither happens."""
    settings = {"http3.key_file": key_file(), "http3.bearer": True}
    site = web.Site(settings, dispatch=True)
    ann, clients = site.fleet.token("ann"), site.clients()
    for name, ask in clients.items():
        told = ask("GET", "/", {**bearing(ann), "homing-driver": "bob"}, b"").json()
        expect(told["homing-driver"] == "ann", f"{name}: Ann is {told}")
        expect("authorization" not in told, f"{name}: the service has her token")
        told = ask("GET", "/", {"authorization": "Basic YQ=="}, b"").json()
        expect("homing-driver" not in told, f"{name}: a stranger is {told}")
        expect(told["authorization"] == "Basic YQ==", f"{name}: a login is lost")
        for bad in ann[:-4] + "AAAA", "x", "":
            answer = ask("GET", "/refused", bearing(bad), b"")
            challenge = answer.headers.get("www-authenticate", "")
            is_refused = answer.status == 401 and "invalid_token" in challenge
            expect(is_refused, f"{name}: a bad token gave {answer}")

    _, chat = site.chat(f"Authorization: Bearer {ann}")
    expect(web.message(chat) == "ann", "her chat does not name her")
    if not control:
        site.revoke("ann")
    heard = web.echo(chat, "hello")
    expect(heard == ("hello" if control else None), f"her chat gave {heard}")
    for name, ask in clients.items():
        status = ask("GET", "/" if control else "/refused", bearing(ann), b"").status
        expect(status == (200 if control else 401), f"{name}: Ann got {status}")

    # On a busy machine, a short token may have expired before it is shown.
    for seconds in [3600] if control else [2, 6, 20, 60]:
        expiry = time.time() + seconds - 1
        bob = site.fleet.homing("token", "bob", f"--valid={seconds}s").stdout.strip()
        answer_head, chat = site.chat(f"Authorization: Bearer {bob}")
        if " 101 " in answer_head and web.message(chat) == "bob":
            break
    if not control:
        chat.settimeout(120)
        expect(web.message(chat) is None, "his chat goes on")
        expect(time.time() >= expiry, "his chat was cut early")
        answer = clients["http2"]("GET", "/refused", bearing(bob), b"")
        expect("expired" in answer.headers["www-authenticate"], f"Bob got {answer}")
    expect("/refused" not in Service.seen, "a refused request reached the service")


@case()
def bearer_is_judged_for_a_service_that_did_not_ask(control: bool) -> None:
    """The gateway takes only items, and with a company's JWT. It has no trigger to leave out."""
    key = issuer.Key("first")
    company = issuer.Issuer(key)
    site = web.Site({"http3.identity": "plain", "http3.items": True})
    issuer.trust(site.fleet.config, company.url)
    site.stop()
    site.start()
    ask = web.patient(site.by_curl())
    told = ask("GET", "/v1/items/a", bearing("its-own"), b"").json()
    expect(told["authorization"] == "Bearer its-own", f"the service was told {told}")
    told = ask("GET", "/", bearing(key.sign()), b"").json()
    expect("homing-driver" not in told, f"the service was told {told}")
    newer, unknown = issuer.Key("newer"), issuer.Key("unknown")
    company.publish(key, newer)
    for signer, status in (key, 200), (newer, 200), (unknown, 401):
        answer = ask("PUT", "/v1/items/a", bearing(signer.sign()), b"b")
        expect(answer.status == status, f"a JWT gave {answer}, and not {status}")


@case()
def item_by_https_differs_from_the_couriers(control: bool) -> None:
    """It has no trigger to leave out."""
    site = web.Site({"http3.identity": "none", "http3.items": True}, dispatch=True)
    token = site.fleet.token()
    ann, stored = bearing(token), set[tuple[str, str]]()
    for delivery, client in site.clients().items():
        ask = web.patient(client)
        bodies = {"": FILE[:300_000], "a/é": b"small", "empty": b""}
        for name, body in bodies.items():
            escaped = "".join(f"%{it:02x}" for it in name.encode())
            path = f"/v1/items/{delivery}/{escaped}".rstrip("/")
            for _ in "first", "repeat":
                answer = ask("PUT", path, ann, body)
                right = {"receipt": receipt("ann", delivery, name, len(body))}
                expect(answer.json() == right, f"{path} gave {answer}")
            kept = site.read("ann", delivery, *filter(None, [name]))
            expect(kept == body, f"{path} is not stored")
            stored.add((delivery, name))
        path = f"/v1/items/{delivery}/empty"
        for status, target, headers, body in [
            (409, path, ann, b"other"),
            (409, path, {**ann, "homing-item-kind": "other"}, b""),
            (401, path, {}, b""),
            (401, path, bearing(token[:-4] + "AAAA"), b""),
            (400, f"{path}/more", ann, b""),
            (400, f"{path}-rest", {**ann, "content-range": "bytes 5-8/9"}, b"6789"),
            (415, f"{path}-packed", {**ann, "content-encoding": "gzip"}, b"a"),
            (400, f"{path}-summed", {**ann, **digest_of(b"a")}, b""),
            (400, f"{path}-summed", {**ann, **digest_of(b"a")}, b"b"),
            (400, f"{path}-summed", {**ann, **digest_of(b"a")}, FILE[:300_000]),
            (409, path, {**ann, **digest_of(FILE[:300_000])}, FILE[:300_000]),
            (200, path, {**ann, **digest_of(b"")}, b""),
            (431, path, {**ann, "homing-item-long": "a" * 1024}, b""),
        ]:
            answer = ask("PUT", target, headers, body)
            expect(answer.status == status, f"{delivery}: {answer}, and not {status}")
    ask = web.patient(site.by_curl("--http1.1"))
    large = ask("PUT", "/v1/items/large", ann, bytes(32_000_001))
    expect(large.status == 413, f"too large an item gave {large}")
    unsized = ask("PUT", "/v1/items/a", {**ann, "transfer-encoding": "chunked"}, b"a")
    expect(unsized.status == 411, f"an item with no size gave {unsized}")

    # Each way in repeats the other's item, and cannot replace it.
    site.store("ann", "http2", FILE[:300_000])
    expect(site.send("ann", "http2", b"other") != "receipt", "an app replaced a photo")
    site.store_item("app", "status", b"{}", "application/json")
    typed = {**ann, "content-type": "application/json"}
    again = ask("PUT", "/v1/items/app/status", typed, b"{}")
    expect(again.status == 200, f"an app's item cannot be repeated: {again}")

    with site.tls() as link:
        fields = f"Authorization: Bearer {token}", "Content-Length: 9"
        link.sendall(head("PUT /v1/items/cut", [*fields, "Expect: 100-continue"]))
        need(" 100 " in read_head(link), "the upload is not asked for")
        link.sendall(b"12345678")
    whole = ask("PUT", "/v1/items/cut", ann, FILE)
    expect(whole.status == 200, f"a cut-off item stands in the way: {whole}")
    stored |= {("app", "status"), ("cut", "")}

    def events() -> list[tuple[str, str]]:
        told = site.events()
        need("events" in told, json.dumps(told))
        return sorted((it["delivery"], it.get("name", "")) for it in told["events"])

    expect_soon(lambda: events() == sorted(stored), "one event for each item")
    expect(not Service.seen, f"the service saw {Service.seen}")
