#!/usr/bin/env python3
"""Replies "pong" to every "!ping" in a group, and welcomes whoever joins.

Usage: HEARTH_TOKEN=TOKEN bot.py URL GROUP. See docs/local-api.md.
"""

import json
import os
import sys
from http.client import HTTPResponse
from urllib.error import HTTPError
from urllib.request import Request, urlopen

SERVER, GROUP = sys.argv[1:]
HEADERS = {"Authorization": f"Bearer {os.environ['HEARTH_TOKEN']}"}


def call(method: str, **fields: object) -> HTTPResponse:
    request = Request(f"{SERVER}/api/{method}", json.dumps(fields).encode(), HEADERS)
    try:
        reply: HTTPResponse = urlopen(request, timeout=60)
    except HTTPError as refusal:
        sys.exit(f"{method} was refused: {refusal.read().decode()}")
    return reply


def post(channel: str, text: str, once: str, parent: str | None = None) -> None:
    """Posts only once for each value of `once`, however often it is called."""
    change = {"post": {"channel": channel, "text": text, "parent": parent}}
    call("write", group=GROUP, change=change, once=once).close()


me = json.load(call("whoami"))["did"]
for line in call("follow", group=GROUP, beats=True, late_texts=True):
    event = json.loads(line)
    if event["event"] == "ended":
        sys.exit(event["message"])
    # A "text" event repeats an entry whose text came late.
    if event["event"] not in ("entry", "text") or event["author"] == me:
        continue
    if event["kind"] == "post" and event["text"] == "!ping":
        post(event["channel_id"], "pong", once=f"pong {event['uri']}", parent=event["uri"])
    elif event["kind"] == "join":
        post("general", "Welcome!", once=f"welcome {event['member']}")
sys.exit("the personal server has stopped, or the token was revoked")
