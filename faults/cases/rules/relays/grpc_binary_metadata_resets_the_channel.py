"""A gRPC call with binary metadata resets its whole connection to an `http://` service."""

from faults.kit.gateways import as_driver, connect, python_with
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, run

SERVICE = """
import concurrent.futures, time, grpc

def echo(request, context):
    value = dict(context.invocation_metadata())[request.decode()]
    return value if isinstance(value, bytes) else value.encode()

def watch(request, context):
    for _ in range(20):
        yield b"update"
        time.sleep(0.1)

calls = {"Echo": grpc.unary_unary_rpc_method_handler(echo), "Watch": grpc.unary_stream_rpc_method_handler(watch)}
server = grpc.server(concurrent.futures.ThreadPoolExecutor(8), [grpc.method_handlers_generic_handler("Api", calls)])
server.add_insecure_port("127.0.0.1:8080")
server.start()
print("ready", flush=True)
server.wait_for_termination()
"""

CLIENT = """
import sys, grpc

address, key = sys.argv[1:]
channel = grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)])
updates = channel.unary_stream("/Api/Watch")(b"", timeout=30)
next(updates)

def outcome(call):
    try:
        return "ok" if call() else "wrong"
    except grpc.RpcError as error:
        return error.code().name

metadata = [(key, b"abc" if key.endswith("-bin") else "abc")]
echo = channel.unary_unary("/Api/Echo")
print(outcome(lambda: echo(key.encode(), metadata=metadata, timeout=30) == b"abc"))
print(outcome(lambda: len(list(updates)) == 19))
"""


@case()
def grpc_binary_metadata_resets_the_channel(control: bool) -> None:
    """A call has the metadata `trace-bin`, while another streams. In the control it has `trace`, which is text."""
    python, key = python_with("grpc"), "trace" if control else "trace-bin"
    need(Process("service", python, "-c", SERVICE).line(60), "there is no service")
    fleet = Fleet().start(
        1, 1, PUBLIC, HOMING, ['services.api="http://127.0.0.1:8080?identity=plain"']
    )
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    direct, through = (
        run(python, "-c", CLIENT, f"127.0.0.1:{port}", key).stdout.split()
        for port in (8080, 8000)
    )
    need(direct == ["ok", "ok"], f"without Homing the calls end with {direct}")
    expect(through == direct, f"the call and the stream beside it end with {through}")
