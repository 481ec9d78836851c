"""Encoding, keys, edits, runs and passes (docs/protocol.md)."""

import base64
import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any

import base58
import cbor2
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

Map = dict[str, Any]
"""A decoded CBOR map."""

NO_GROUP = bytes(20)


def encode(value: object) -> bytes:
    return cbor2.dumps(value, canonical=True)


def decode(data: bytes) -> Any:
    return cbor2.loads(data)


def present(**fields: object) -> Map:
    """A map without the keys that have no value."""
    return {name: value for name, value in fields.items() if value is not None}


def choice(value: Map) -> tuple[str, Any]:
    """The one key of a choice, and what it holds."""
    [item] = value.items()
    return item


def sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def labelled(label: str, *parts: bytes) -> bytes:
    return sha256(f"hearth.{label}.1\0".encode(), *parts)


def base32(data: bytes) -> str:
    return base64.b32encode(data).decode().lower().rstrip("=")


def unbase32(text: str) -> bytes:
    return base64.b32decode(text.upper() + "=" * (-len(text) % 8))


def cid_of(body: bytes) -> cbor2.CBORTag:
    return cbor2.CBORTag(42, b"\x00\x01\x71\x12\x20" + sha256(body))


def record(text: str, salt: bytes, attachments: list[Map] | None = None) -> bytes:
    fields = present(salt=salt, text=text, attachments=attachments)
    return encode({"$type": "example.hearth.post", **fields})


def post_uri(owner: str, post: bytes) -> str:
    return f"at://{owner}/example.hearth.post/{base32(post)}"


def did_of(key: bytes) -> str:
    return "did:key:z" + base58.b58encode(b"\xed\x01" + key).decode()


def public(secret: SigningKey) -> bytes:
    return bytes(secret.verify_key)


def edit_id(group: bytes, key: bytes, author: str, edit: bytes) -> bytes:
    created: int = decode(edit)["created"]
    return created.to_bytes(8) + labelled("edit", group, key, author.encode(), b"\0", edit)[:20]


@cache
def verifies(key: bytes, digest: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(key).verify(digest, signature)
    except BadSignatureError:
        return False
    return True


def host_signed(host: bytes, label: str, signed: Map) -> bool:
    """Whether the host's key signed this, or a key that it warranted."""
    key = host
    if by := signed.get("by"):
        key = by["key"]
        if not verifies(host, labelled("warrant", by["serial"].to_bytes(4), key), by["sig"]):
            return False
    return verifies(key, labelled(label, signed["bytes"]), signed["sig"])


@dataclass(frozen=True)
class Device:
    """A key that signs for a member. `grant` is None for the root key."""

    author: str
    secret: SigningKey
    grant: bytes | None = None

    @staticmethod
    def root(seed: bytes) -> "Device":
        secret = SigningKey(seed)
        return Device(did_of(public(secret)), secret)

    @property
    def key(self) -> bytes:
        return public(self.secret)

    def sign(self, label: str, *parts: bytes) -> bytes:
        return self.secret.sign(labelled(label, *parts)).signature

    def granting(self, seed: bytes) -> "Device":
        secret = SigningKey(seed)
        return Device(self.author, secret, self.sign("grant", public(secret)))

    def seal(self, group: bytes, edits: Sequence[bytes]) -> bytes:
        """The run of these encoded edits."""
        sig = self.sign("run", *(edit_id(group, self.key, self.author, edit) for edit in edits))
        named = None if group == NO_GROUP else group
        return encode(self._signed(sig, v=1, group=named, edits=list(edits)))

    def pass_for(self, host: bytes, challenge: bytes) -> Map:
        sig = self.sign("pass", host, self.author.encode(), b"\0", challenge)
        return self._signed(sig, challenge=challenge)

    def _signed(self, sig: bytes, **fields: object) -> Map:
        return present(author=self.author, key=self.key, grant=self.grant, sig=sig, **fields)
