"""Which texts read the same (docs/protocol/rules.md).

Only letter case, compatibility forms and variation selectors are modelled.
"""

from unicodedata import normalize


def key(text: str) -> str:
    visible = text.replace("\ufe0e", "").replace("\ufe0f", "")
    return normalize("NFKC", normalize("NFKC", visible).casefold().replace("\u0131", "i"))
