"""The ids of a group's private logs (docs/protocol/private-channels.md)."""

from ..model.formats import labelled


def log_of(group: bytes, channel: bytes) -> bytes:
    return group[:12] + b"priv" + labelled("channel", channel)[:4]


def reports_channel(group: bytes) -> bytes:
    return bytes(8) + group
