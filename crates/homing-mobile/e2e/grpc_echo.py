"""A gRPC service that echoes each message after its driver's name: grpc_echo.py ADDRESS"""

import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc


def echo(messages: Iterator[bytes], call: grpc.ServicerContext) -> Iterator[bytes]:
    driver = dict(call.invocation_metadata())["homing-driver"]
    return (f"{driver!s} ".encode() + message for message in messages)


methods: dict[str, "grpc.RpcMethodHandler[bytes, bytes]"] = {
    "Echo": grpc.stream_stream_rpc_method_handler(echo)
}
server = grpc.server(
    ThreadPoolExecutor(4), [grpc.method_handlers_generic_handler("Depot", methods)]
)
server.add_insecure_port(sys.argv[1])
server.start()
server.wait_for_termination()
