"""A site without an uplink, in a fleet whose last purge has the signature of a revoked relay."""
from faults import *


def start_isolated_site() -> tuple[Node, Node]:
    """Returns a gateway that has the purge only as state, and a stopped tablet that lacks it. TEST_CONTROL=1 revokes another device instead of the relay."""
    retired, = start_relays(1, flags=["--tombstone-retention", "2s"])
    spare, returning = Node("spare", autostart=False), Node("returning", peers=[retired])
    retired.put("deleted", "open")
    wait_for_convergence([retired, returning])
    stop_node(returning)
    retired.delete("deleted")
    wait_until(lambda: "ETag" not in retired.send("GET", "/v1/kv/deleted")[2], 90, "set-up: the relay purges the key")
    replacement = Node("replacement", "relay", peers=[retired], flags=["--snapshot-min-bytes", "65536"])
    wait_for_convergence([retired, replacement])
    retired.kill()
    revoked = spare if os.environ.get("TEST_CONTROL") == "1" else retired
    run_cli("fleet", "revoke", CA_DIRECTORY, "--name", revoked.name, "--api", f"127.0.0.1:{replacement.api_port}")
    write_overwrites(replacement, 4 << 20, key_count=2)
    gateway = Node("gateway", peers=[replacement])
    wait_for_convergence([replacement, gateway])
    require(gateway.get_status()["history_incomplete"], "set-up: the gateway has taken no snapshot")
    replacement.kill()
    return gateway, returning
