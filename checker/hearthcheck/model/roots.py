"""The log's RFC 6962 root, and the tree over the state's pages."""

from collections.abc import Mapping, Sequence
from itertools import groupby

from .formats import labelled, sha256

PATH_DIGITS = 16
LINK_BYTES = 41


class LogTree:
    """The roots of a log's full subtrees, largest first."""

    def __init__(self) -> None:
        self.peaks: list[bytes] = []
        self._size = 0

    def append(self, entry: bytes) -> None:
        node = sha256(b"\0", entry)
        self._size += 1
        size = self._size
        while size % 2 == 0:
            node = sha256(b"\1", self.peaks.pop(), node)
            size //= 2
        self.peaks.append(node)

    def root(self) -> bytes:
        node = self.peaks[-1]
        for peak in reversed(self.peaks[:-1]):
            node = sha256(b"\1", peak, node)
        return node


def state_root(page_hashes: Mapping[bytes, bytes]) -> bytes:
    def node(paths: list[str], depth: int) -> bytes:
        links = []
        for _, members in groupby(paths, key=lambda path: path[depth]):
            below = list(members)
            prefix = below[0]
            while not below[-1].startswith(prefix):
                prefix = prefix[:-1]
            padded = bytes.fromhex(prefix.ljust(PATH_DIGITS, "0"))
            digest = page_hashes[padded] if len(below) == 1 else node(below, len(prefix))
            links.append(padded + bytes([len(prefix)]) + digest)
        return labelled("node", *links)

    return node(sorted(path.hex() for path in page_hashes), 0)


def proves(proof: Sequence[bytes], root: bytes, path: bytes, page: bytes | None) -> bool:
    """Whether `proof` leads from `root` to this page, or to its absence."""
    nodes = {labelled("node", node): node for node in proof}
    digest = root
    while (node := nodes.get(digest)) is not None:
        for start in range(0, len(node), LINK_BYTES):
            link = node[start : start + LINK_BYTES]
            if path.hex().startswith(link.hex()[: link[8]]):
                break
        else:
            return page is None
        digest = link[9:]
        if link[8] == PATH_DIGITS:
            return page is not None and digest == labelled("page", page)
    return False
