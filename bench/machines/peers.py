"""Reads cluster.json, and calls the HTTP API of its peers."""

import json
import ssl
import urllib.request
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def read_peers(state_directory: Path) -> dict[str, Json]:
    """Returns the entries of cluster.json by name."""
    return {peer["name"]: peer for peer in json.loads((state_directory / "cluster.json").read_text())["peers"]}


def get_role(peer: Json) -> str:
    return next((role for role in ("coordinator", "relay", "voter") if peer[role]), "ordinary")


class PeerClient:
    """Sends requests with a peer's admin token. A failed request raises OSError or HTTPException."""

    def __init__(self, state_directory: Path) -> None:
        self.context = ssl.create_default_context(cafile=state_directory / "ca.pem")

    def send_request(self, peer: Json, path: str, body: Json | None = None, timeout_seconds: float = 4) -> str:
        request = urllib.request.Request(
            peer["url"] + path,
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": "Bearer " + peer["admin_token"], "Content-Type": "application/json"},
        )
        with urllib.request.urlopen(request, timeout=timeout_seconds, context=self.context) as response:
            return str(response.read().decode())
