from dataclasses import dataclass
from pathlib import Path

import grpc


@dataclass(frozen=True, kw_only=True)
class Settings:
    """Times are in seconds."""

    server_name: str
    """The name that phones dial, whose certificate the doors show too."""
    ca: str | Path
    """A PEM file with that certificate's roots."""
    certificate: str | Path
    """This dispatcher's own, which `dispatch.door.client_ca` must vouch for."""
    key: str | Path
    prefix: str = "homing"
    """The fleet's `dispatch.prefix`."""
    sender: str = ""
    """If several programs push to one driver, each should name itself, which gives it an order of its own."""
    pace: float = 0.01
    """The least time between two small batches to one door. A longer one costs this program less."""
    patience: float = 30
    """For how long an update is tried again."""
    window_bytes: int = 16 << 20
    """How much may be unanswered. Further updates wait for room."""

    def credentials(self) -> grpc.ChannelCredentials:
        files = self.ca, self.key, self.certificate
        return grpc.ssl_channel_credentials(*(Path(it).read_bytes() for it in files))
