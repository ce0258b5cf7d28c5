"""How a backend signs for its bucket. Every service that gives keys here is the case's own."""

import json
import os
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from faults.cases.buckets import give_a_receipt, running_fleet
from faults.cases.store import have_receipts, upload, wait_for_store
from rig import bucket, config
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, sh
from rig.service import Answer, Objects, Request, Service

ISSUER = "http://127.0.0.1:8400"
DENIED: Answer = 403, b"<Error><Code>AccessDenied</Code></Error>"


def guard(service: Service, allows: Callable[[Request], object]) -> None:
    class Guarded(Request):
        def act(self, objects: Objects, key: str, body: bytes) -> Answer:
            return super().act(objects, key, body) if allows(self) else DENIED

    service.RequestHandlerClass = Guarded


def is_signed(request: Request, session: int) -> bool:
    token = request.headers["x-amz-security-token"]
    return f"={session}/" in request.headers["authorization"] and token == f"t{session}"


class Issuer(BaseHTTPRequestHandler):
    """Gives the keys of `session`, as an instance's, a container's or a token's service does. They are about to expire."""

    session = 1

    def serve(self) -> None:
        soon = time.strftime("%FT%TZ", time.gmtime(time.time() + 5))
        keys = {"AccessKeyId": self.session, "SecretAccessKey": "s", "Expiration": soon}
        as_json = {key: str(it) for key, it in keys.items()} | {
            "Token": f"t{self.session}"
        }
        has_token = self.headers["x-aws-ec2-metadata-token"] == "pass"
        if self.command == "PUT" and self.path == "/latest/api/token":
            body = "pass"
        elif has_token and self.path.endswith("/security-credentials/"):
            body = "role"
        elif (has_token and self.path.endswith("/role")) or self.headers[
            "authorization"
        ] == "pod":
            body = json.dumps(as_json)
        elif "WebIdentityToken=pod" in self.path and "RoleArn=role" in self.path:
            keys["SessionToken"] = f"t{self.session}"
            body = "".join(f"<{key}>{it}</{key}>" for key, it in keys.items())
            body = f"<R><AssumeRoleWithWebIdentityResult><Credentials>{body}</Credentials></AssumeRoleWithWebIdentityResult></R>"
        else:
            return self.send_error(401)
        self.send_response_only(200)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    do_GET = do_PUT = do_POST = serve


def use_a_role(control: bool, **variables: str) -> None:
    """The role's keys are replaced between two photos, but not in the control."""
    service = Service()
    fleet = Fleet(on_service=True)
    issuer = ThreadingHTTPServer(("127.0.0.1", 8400), Issuer)
    threading.Thread(target=issuer.serve_forever, daemon=True).start()
    Path("token").write_text("pod")
    s3 = {"endpoint": f"http://127.0.0.1:{bucket.PORT}", "region": bucket.REGION}
    config.put(fleet.config, "courier.s3", s3)
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        del os.environ[name]
    refusal = fleet.homing("check", check=False).stderr
    expect("courier.s3.role" in refusal, f"with no keys, the check says: {refusal}")
    os.environ |= variables
    guard(service, lambda it: is_signed(it, Issuer.session))
    expect(not fleet.homing("check", check=False).returncode, "the role is not used")
    wait_for_store(*fleet.start(1, 1, PUBLIC, HOMING).backends)
    give_a_receipt(fleet)
    Issuer.session += not control
    app = upload(fleet, "bob", "parcel", 5000)
    expect(have_receipts([app], 60), "the role's new keys are not used")


@case()
def instance_role_is_renewed(control: bool) -> None:
    """The keys come from an instance's service, and are replaced. In the control they stay."""
    use_a_role(control, AWS_EC2_METADATA_SERVICE_ENDPOINT=f"{ISSUER}/")


@case()
def web_identity_is_renewed(control: bool) -> None:
    """The keys are given for a token, and are replaced. In the control they stay."""
    use_a_role(
        control,
        AWS_WEB_IDENTITY_TOKEN_FILE=str(Path("token").absolute()),
        AWS_ROLE_ARN="role",
        AWS_ENDPOINT_URL_STS=ISSUER,
    )


@case()
def container_role_is_renewed(control: bool) -> None:
    """The keys come from a container's service, and are replaced. In the control they stay."""
    use_a_role(
        control,
        AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{ISSUER}/keys",
        AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=str(Path("token").absolute()),
    )


@case()
def session_token_is_renewed(control: bool) -> None:
    """Another program replaces the session in the file of keys. In the control it stays."""
    service = Service()
    fleet = Fleet(on_service=True)
    guard(service, lambda it: is_signed(it, Issuer.session))
    (fleet.home / "s3.keys").write_text("1 s t1\n")
    wait_for_store(*fleet.start(1, 1, PUBLIC, HOMING).backends)
    give_a_receipt(fleet)
    Issuer.session = n = 2 - control
    (fleet.backends[0].folder / "s3.keys").write_text(f"{n} s t{n}\n")
    app = upload(fleet, "bob", "parcel", 5000)
    expect(have_receipts([app], 60), "the file's new keys are not used")
    os.environ |= {"AWS_ACCESS_KEY_ID": str(n), "AWS_SECRET_ACCESS_KEY": "s"}
    os.environ["AWS_SESSION_TOKEN"] = f"t{n}"
    s3 = {"endpoint": f"http://127.0.0.1:{bucket.PORT}", "region": bucket.REGION}
    config.put(fleet.config, "courier.s3", s3)
    checked = fleet.homing("check", check=False)
    expect(not checked.returncode, "the environment's token is not sent")


@case()
def check_names_a_missing_right(control: bool) -> None:
    """The bucket's key may not write, and then may not delete. In the control it may."""
    service = Service()
    fleet = Fleet(on_service=True)
    for method, right in ("PUT", "write"), ("DELETE", "delete"):
        guard(service, lambda it: control or it.command != method)  # noqa: B023
        said = fleet.homing("check", check=False).stderr
        expect(control != (f"allowed to {right}" in said), f"the check says: {said}")


@case()
def locked_bucket_takes_photos(control: bool) -> None:
    """The bucket refuses a write with no checksum, as with Object Lock, and every deletion. In the control it refuses nothing."""

    def allows(request: Request) -> bool:
        has_sum = "x-amz-checksum-sha256" in request.headers
        return (
            control
            or request.command == "GET"
            or (request.command == "PUT" and has_sum)
        )

    guard(Service(), allows)
    fleet = running_fleet()
    give_a_receipt(fleet)
    rival = upload(fleet, "ann", "parcel", 5000)
    expect(rival.child.wait(60) and "different photo" in rival.log(), "no conflict")


@case()
def plain_http_needs_no_roots(control: bool) -> None:
    """The machine has no bundle of certificate authorities. In the control it has."""
    if not control:
        for name in "SSL_CERT_FILE", "SSL_CERT_DIR":
            os.environ.pop(name, None)
        for folder in "/etc/ssl", "/usr/lib/ssl", "/usr/share/ca-certificates":
            sh(f"[ ! -d {folder} ] || mount -t tmpfs none {folder}")
    Service()
    give_a_receipt(running_fleet())
