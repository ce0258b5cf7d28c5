"""A quiet app behind a NAT that rebinds gets its update by a watch, and sends none once it has asked for that."""

import asyncio
import sys
import time

from job import push
from stage import PUBLIC_IP, Stage

from faults.kit.nat import Nat
from rig.case import expect, expect_soon
from rig.network import resolve
from rig.process import sh

NAT_IP = "192.0.2.2"
# By default a phone on a cellular network sends no more in one silence. Its keep-alive comes after 25.
MOST_BY_DEFAULT = 13


def main(app: list[str]) -> None:
    stage = Stage(app)
    sh(f"ip address add {NAT_IP} dev lo")
    nat = Nat(f"{PUBLIC_IP}:443", inside=(NAT_IP, 443))
    resolve(f"{NAT_IP} fleet.test")
    stage.token.write_text(stage.fleet.token("ann"))
    stage.phone.tell("up cellular")
    expect_soon(lambda: stage.phone.said("connected"), "the phone's session")

    stage.phone.ask("watch always", "watching always")
    expect_soon(lambda: nat.in_a_row > MOST_BY_DEFAULT, "watches past the radio's time")
    nat.rebind()
    asyncio.run(asyncio.wait_for(push(["route"]), 60))
    stage.phone.expect("update route")
    expect(nat.found_by_watch == 1, "the update waited for a keep-alive")

    stage.phone.ask("watch never", "watching never")
    # The backend has this update's answer only after all that the phone sent before it.
    asyncio.run(asyncio.wait_for(push(["last"]), 60))
    watches = nat.watches
    time.sleep(3)
    expect(nat.watches == watches, "the phone still watches")
    print("watches: an update followed a rebinding")


if __name__ == "__main__":
    main(sys.argv[1:])
