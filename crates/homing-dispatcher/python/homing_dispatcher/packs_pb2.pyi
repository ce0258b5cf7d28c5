# ruff: noqa
# fmt: off
# mypy: ignore-errors
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Pack(_message.Message):
    __slots__ = ("pings",)
    PINGS_FIELD_NUMBER: _ClassVar[int]
    pings: _containers.RepeatedCompositeFieldContainer[Ping]
    def __init__(self, pings: _Optional[_Iterable[_Union[Ping, _Mapping]]] = ...) -> None: ...

class Ping(_message.Message):
    __slots__ = ("driver", "run", "number", "time_ms", "session_ms", "body")
    DRIVER_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    SESSION_MS_FIELD_NUMBER: _ClassVar[int]
    BODY_FIELD_NUMBER: _ClassVar[int]
    driver: str
    run: int
    number: int
    time_ms: int
    session_ms: int
    body: bytes
    def __init__(self, driver: _Optional[str] = ..., run: _Optional[int] = ..., number: _Optional[int] = ..., time_ms: _Optional[int] = ..., session_ms: _Optional[int] = ..., body: _Optional[bytes] = ...) -> None: ...
