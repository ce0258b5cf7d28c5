from pathlib import Path

from faults.kit.laptop import Laptop, echoes
from rig import depot
from rig.case import case, expect, need


@case()
def bridge_behind_tls_1_2_is_unreachable(control: bool) -> None:
    """nginx ends TLS 1.2 for the bridge, with the fleet's own certificate. In the control it speaks TLS 1.3."""
    laptop = Laptop()
    nginx = depot.Nginx(laptop.fleet)
    if not control:
        nginx.kill()
        config = Path(f"nginx{nginx.port}.conf")
        text = config.read_text()
        need(
            " ssl_protocols TLSv1.3" in text,
            "the rig's settings for nginx have changed",
        )
        config.write_text(
            text.replace(" ssl_protocols TLSv1.3", " ssl_protocols TLSv1.2")
        )
        nginx.start()
    depot.block_udp("wifi")
    nginx.enforce("wifi")
    came = echoes(laptop.connect(), 30)
    expect(came, f"there is no session by TCP: {laptop.process.log()[-300:].strip()}")
