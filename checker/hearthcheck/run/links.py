"""The links between the nodes."""

import json
import subprocess
import sys
from collections.abc import Iterable

from . import proxies


class Links:
    """The proxies have their own process, or clients that retry would slow the nodes' links."""

    def __init__(self) -> None:
        command = [sys.executable, "-P", proxies.__file__]
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)

    def cut(self, directions: Iterable[tuple[str, str]]) -> None:
        """From now on exactly these (sender, receiver) directions are cut."""
        self._order("cut", list(directions))

    def listen(self, ip: str, target_port: int) -> int:
        """Starts a node's proxy, and gives its port."""
        return self._order("listen", ip, target_port)

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()

    def _order(self, *order: object) -> int:
        assert self._process.stdin
        assert self._process.stdout
        print(json.dumps(order), file=self._process.stdin, flush=True)
        return int(self._process.stdout.readline())
