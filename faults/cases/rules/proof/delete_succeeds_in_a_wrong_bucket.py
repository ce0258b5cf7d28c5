import select
import socket
import socketserver
from contextlib import suppress

from faults.kit.tools import send
from rig import bucket, gateway, photos
from rig.case import case, expect, given, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

DELETIONS = b"DELETE /photos/v2/photos/ann/", b"POST /photos?delete"


@case()
def delete_succeeds_in_a_wrong_bucket(control: bool) -> None:
    """The bucket's address is turned to an empty bucket while `homing photos delete` runs, and stays so.
    In the control it is turned before the command starts."""
    right, wrong = bucket.Minio("right").start(), bucket.Minio("wrong").start()
    target, is_armed = right, False

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            nonlocal target
            near, own = self.request, target
            far = socket.create_connection((own.host, own.port))
            with suppress(OSError), far:
                while True:
                    [source, *_] = select.select([near, far], [], [])[0]
                    data = source.recv(65536)
                    if is_armed and data.startswith(DELETIONS):
                        target = wrong
                    if not data or own is not target:
                        return
                    (far if source is near else near).sendall(data)

    fleet = Fleet(endpoints=[f"http://{gateway.serve(Proxy)}"])
    fleet.start(1, 1, PUBLIC, HOMING)
    for name in "abc":
        outcome = send(fleet.ca, fleet.token(), name, name.encode() * 9000, 60)
        need(outcome == "receipt", "a sound store gives no receipt")
    keys = photos.receipts(given(fleet.ledger)).values()
    fleet.backends[0].kill()

    target, is_armed = wrong if control else right, True
    done = fleet.homing("photos", "delete", "--driver", "ann", check=False)
    say(done.returncode, done.stdout, done.stderr)
    need(target is wrong, "the address was not turned")
    left = [it for it in keys if photos.Bucket(right.endpoint).read(it)]
    expect(
        done.returncode or not left,
        f"delete exited with 0, and {len(left)} of the 3 photos are still in the store",
    )
