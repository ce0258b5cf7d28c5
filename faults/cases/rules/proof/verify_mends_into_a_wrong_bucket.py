import select
import socket
import socketserver
from contextlib import suppress
from io import BytesIO

from minio import Minio

from faults.kit.tools import send
from rig import bucket, gateway, photos
from rig.case import case, expect, given, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

BODY = b"a" * 9000


@case()
def verify_mends_into_a_wrong_bucket(control: bool) -> None:
    """A sound photo has a spare copy. The bucket's address is turned to an empty bucket just after `homing photos verify` has read that copy.
    In the control it is turned before the command starts."""
    right, wrong = bucket.Minio("right").start(), bucket.Minio("wrong").start()
    target, key, spare, has_read_spare = right, "", "", False

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            nonlocal target, has_read_spare
            near, own = self.request, target
            far = socket.create_connection((own.host, own.port))
            with suppress(OSError), far:
                while True:
                    [source, *_] = select.select([near, far], [], [])[0]
                    data = source.recv(65536)
                    if spare and data.startswith(f"GET /photos/{spare}".encode()):
                        has_read_spare = True
                    if has_read_spare and f" /photos/{key}".encode() in data:
                        target = wrong
                    if not data or own is not target:
                        return
                    (far if source is near else near).sendall(data)

    fleet = Fleet(endpoints=[f"http://{gateway.serve(Proxy)}"])
    fleet.start(1, 1, PUBLIC, HOMING)
    outcome = send(fleet.ca, fleet.token(), "a", BODY, 60)
    need(outcome == "receipt", "a sound store gives no receipt")
    [key] = photos.receipts(given(fleet.ledger)).values()
    fleet.backends[0].stop()
    # A write whose answer was lost leaves such a copy.
    spare = key[:-1] + ("1" if key.endswith("0") else "0")
    address = f"{right.host}:{right.port}"
    keys = bucket.KEY_ID, bucket.SECRET
    client = Minio(address, *keys, secure=False, region=bucket.REGION)
    client.put_object("photos", spare, BytesIO(BODY), len(BODY))

    target = wrong if control else right
    done = fleet.homing("photos", "verify", check=False)
    say(done.returncode, done.stdout, done.stderr)
    need(target is wrong, "the address was not turned")
    [named] = photos.receipts(given(fleet.ledger)).values()
    is_stored = photos.Bucket(right.endpoint).read(named) == BODY
    target, has_read_spare, spare = right, False, ""
    again = fleet.homing("photos", "verify", check=False)
    say("in the right bucket:", again.returncode, again.stdout, again.stderr)
    expect(is_stored, f"the receipt now names {named}, which the store lacks")
