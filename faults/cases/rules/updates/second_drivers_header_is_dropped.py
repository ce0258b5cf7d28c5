import json
import socket

from faults.kit.dispatch import start
from rig.case import case, expect


@case()
def second_drivers_header_is_dropped(control: bool) -> None:
    """A list names Ann and Bob in two `Homing-Drivers` headers. The control names both in one."""
    start()
    names = "ann,bob" if control else "ann\r\nHoming-Drivers: bob"
    head = f"NATS/1.0\r\nHoming-Sequence: 1\r\nHoming-Keep: 600\r\nHoming-Drivers: {names}\r\n\r\n"
    link = socket.create_connection(("127.0.0.1", 4222), 20)
    request = f"HPUB homing.updates answer {len(head)} {len(head) + 1}\r\n{head}x\r\n"
    link.sendall(f'CONNECT {{"headers": true}}\r\nSUB answer 1\r\n{request}'.encode())
    answer = next(it for it in link.makefile() if it.startswith("{")).strip()
    expect(
        "bob" in answer or json.loads(answer)["result"] == "invalid",
        f"Bob is in no result: {answer}",
    )
