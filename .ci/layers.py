#!/usr/bin/env python3
"""Refuses an import that runs upward among the parts of a crate.

`layers.toml` lists each crate's parts from the top down, and the imports that still run upward.
An exception that is no longer needed must be removed, so that list only shrinks.

A part can add methods to a lower part's type, and calling those takes no import. In a crate with
`methods = true`, no part may use such a method's name unless it is above the part that adds it.
Types are not known here, so if the name is another type's too, rename one of them.
"""

import re
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
Module = tuple[str, ...]

# Comments and literals, which may look like code.
PROSE = re.compile(
    r"""//[^\n]*|/\*.*?\*/|\bb?r(#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""", re.DOTALL
)
TOKEN = re.compile(r"\w+|::|\S")
# These rely on rustfmt's layout.
TYPE = re.compile(r"^(?:pub(?:\(.*?\))? )?(?:struct|enum) (\w+)", re.MULTILINE)
IMPL = re.compile(
    r"^impl(?:<[^\n]*?>)? (?:\w+::)*(\w+)(?:<[^ ]*>)? \{\n(.*?)^\}", re.MULTILINE | re.DOTALL
)
METHOD = re.compile(r"^    pub(?:\(.*?\))? (?:const |async )*fn (\w+)", re.MULTILINE)
CALL = re.compile(r"\.(\w+)(?=\(|::<)|\b[A-Z]\w*::(\w+)")
# A file's own tests may use the whole crate.
TESTS = re.compile(r"^#\[cfg\(test\)\]\nmod tests \{\n.*?^\}", re.MULTILINE | re.DOTALL)


def paths(tokens: list[str], at: int, stem: Module) -> tuple[list[Module], int]:
    """The paths of the `use` tree that begins at `at`, and where it ends."""
    if tokens[at] == "{":
        found: list[Module] = []
        while tokens[at] != "}" and tokens[at + 1] != "}":
            more, at = paths(tokens, at + 1, stem)
            found += more
        return found, tokens.index("}", at) + 1
    stem = {"crate": (), "super": stem[:-1], "self": stem}.get(tokens[at], (*stem, tokens[at]))
    if tokens[at + 1] == "::" and tokens[at + 2] != "<":
        return paths(tokens, at + 2, stem)
    return [stem], at + (3 if tokens[at + 1] == "as" else 1)


def imports(source: str, module: Module) -> Iterator[Module]:
    """Every path into its own crate that `source` names, from the crate's root."""
    tokens, at = TOKEN.findall(source), 0
    scopes = [module]
    while at < len(tokens):
        if tokens[at] in ("crate", "super") and tokens[at + 1] == "::":
            found, at = paths(tokens, at, scopes[-1])
            yield from found
            continue
        if tokens[at] == "{":
            scopes.append((*scopes[-1], tokens[at - 1]) if tokens[at - 2] == "mod" else scopes[-1])
        elif tokens[at] == "}":
            scopes.pop()
        at += 1


def exports(root: str) -> dict[str, Module]:
    """Where the names that the crate's root takes from its modules come from."""
    tokens = TOKEN.findall(PROSE.sub('""', root))
    trees = (paths(tokens, at + 1, ())[0] for at, token in enumerate(tokens) if token == "use")
    return {path[-1]: path for tree in trees for path in tree if len(path) > 1}


def added_methods(code: dict[Path, str], parts: dict[Path, Module]) -> dict[str, set[Module]]:
    """The parts that add a method of each name to a type which they do not define."""
    types = {(parts[name], it) for name, text in code.items() for it in TYPE.findall(text)}
    added: dict[str, set[Module]] = {}
    for name, text in code.items():
        for extended, block in IMPL.findall(text):
            for method in [] if (parts[name], extended) in types else METHOD.findall(block):
                added.setdefault(method, set()).add(parts[name])
    return added


def complaints(
    source: Path, order: list[str], exceptions: set[str], methods: bool
) -> Iterator[str]:
    """What is wrong in one crate."""
    depths = {tuple(part.split("/")): at for at, row in enumerate(order) for part in row.split()}

    def part_of(path: Module) -> Module:
        return max((it for it in depths if path[: len(it)] == it), key=len, default=())

    exported = exports((source / "lib.rs").read_text())
    upward, code, parts = set[str](), dict[Path, str](), dict[Path, Module]()
    for file in sorted(set(source.rglob("*.rs")) - {source / "lib.rs"}):
        name = file.relative_to(source)
        module = tuple(it for it in name.with_suffix("").parts if it != "mod")
        if not (own := part_of(module)):
            yield f"{name} is in no part; give it a place in the order"
            continue
        code[name], parts[name] = TESTS.sub("", PROSE.sub('""', file.read_text())), own
        for path in filter(None, imports(code[name], module)):
            other = part_of(path) or part_of(exported.get(path[0], ()))
            if other and other != own and depths[other] <= depths[own]:
                upward.add(f"{name} -> {'/'.join(other)}")
    added = added_methods(code, parts) if methods else {}
    for name, text in code.items():
        for called in {after_dot or after_type for after_dot, after_type in CALL.findall(text)}:
            for other in added.get(called, set()) - {parts[name]}:
                if depths[other] <= depths[parts[name]]:
                    upward.add(f"{name} -> {'/'.join(other)}, which adds `{called}`,")
    seen = set(parts.values())
    yield from (f"{it} does not run downward" for it in sorted(upward - exceptions))
    yield from (f"{it} is gone; remove the exception" for it in sorted(exceptions - upward))
    yield from (f"{'/'.join(it)} is gone; remove the part" for it in sorted(depths.keys() - seen))


def main() -> int:
    failed = False
    for crate, rules in tomllib.loads((HERE / "layers.toml").read_text()).items():
        source = HERE.parent / "crates" / crate / "src"
        exceptions, methods = set(rules["exceptions"]), rules.get("methods", False)
        for complaint in complaints(source, rules["order"], exceptions, methods):
            print(f".ci/layers.toml: {crate}: {complaint}", file=sys.stderr)
            failed = True
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
