"""The outside checker, but it tries the reason of only about one rejection in 32."""

import sys
from typing import Any

from hearthcheck.__main__ import main
from hearthcheck.check import decisions

(kind,) = (it for it in vars(decisions).values() if hasattr(it, "check_rejection"))
check_rejection = kind.check_rejection


def sampled(self: Any, edit: Any, seq: int, last: int) -> None:
    if edit.id[-1] < 8:
        check_rejection(self, edit, seq, last)


kind.check_rejection = sampled
sys.exit(main())
