# ruff: noqa
# fmt: off
# mypy: ignore-errors
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Verdict(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    UNKNOWN: _ClassVar[Verdict]
    READ: _ClassVar[Verdict]
    OFFLINE: _ClassVar[Verdict]
    BACKED_UP: _ClassVar[Verdict]
    SUPERSEDED: _ClassVar[Verdict]
    INVALID: _ClassVar[Verdict]
    KEPT: _ClassVar[Verdict]
UNKNOWN: Verdict
READ: Verdict
OFFLINE: Verdict
BACKED_UP: Verdict
SUPERSEDED: Verdict
INVALID: Verdict
KEPT: Verdict

class Batch(_message.Message):
    __slots__ = ("updates",)
    UPDATES_FIELD_NUMBER: _ClassVar[int]
    updates: _containers.RepeatedCompositeFieldContainer[Update]
    def __init__(self, updates: _Optional[_Iterable[_Union[Update, _Mapping]]] = ...) -> None: ...

class Update(_message.Message):
    __slots__ = ("tag", "driver", "sequence", "body", "sender", "keep_seconds", "key")
    TAG_FIELD_NUMBER: _ClassVar[int]
    DRIVER_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    BODY_FIELD_NUMBER: _ClassVar[int]
    SENDER_FIELD_NUMBER: _ClassVar[int]
    KEEP_SECONDS_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    tag: int
    driver: str
    sequence: int
    body: bytes
    sender: str
    keep_seconds: int
    key: str
    def __init__(self, tag: _Optional[int] = ..., driver: _Optional[str] = ..., sequence: _Optional[int] = ..., body: _Optional[bytes] = ..., sender: _Optional[str] = ..., keep_seconds: _Optional[int] = ..., key: _Optional[str] = ...) -> None: ...

class Answers(_message.Message):
    __slots__ = ("answers", "refusals", "backend")
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    REFUSALS_FIELD_NUMBER: _ClassVar[int]
    BACKEND_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    refusals: _containers.RepeatedCompositeFieldContainer[Refusal]
    backend: str
    def __init__(self, answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ..., refusals: _Optional[_Iterable[_Union[Refusal, _Mapping]]] = ..., backend: _Optional[str] = ...) -> None: ...

class Answer(_message.Message):
    __slots__ = ("tag", "verdict", "via", "error")
    TAG_FIELD_NUMBER: _ClassVar[int]
    VERDICT_FIELD_NUMBER: _ClassVar[int]
    VIA_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    tag: int
    verdict: Verdict
    via: str
    error: str
    def __init__(self, tag: _Optional[int] = ..., verdict: _Optional[_Union[Verdict, str]] = ..., via: _Optional[str] = ..., error: _Optional[str] = ...) -> None: ...

class Refusal(_message.Message):
    __slots__ = ("batch", "error")
    BATCH_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    batch: int
    error: str
    def __init__(self, batch: _Optional[int] = ..., error: _Optional[str] = ...) -> None: ...
