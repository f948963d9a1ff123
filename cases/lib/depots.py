"""Creates and grants datasets, and compares their states."""
import json

from faults import CA_DIRECTORY, Node, require, run_cli, wait_until


def describe_dataset(name: str, relays: list[Node]) -> None:
    flags = [f"--relay={relay.name}=127.0.0.1:{relay.port}" for relay in relays]
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", name, *flags, binary=relays[0].binary)


def grant_datasets(relay: Node, device_name: str, *flags: str) -> None:
    run_cli("fleet", "grant", CA_DIRECTORY, "--data", relay.data_directory, "--name", device_name, *flags, binary=relay.binary)


def wait_for_dataset(nodes: list[Node], name: str) -> None:
    """Waits until all nodes are ready in the dataset, with equal heads."""
    def has_converged() -> bool:
        statuses = [json.loads(node.send("GET", f"/v1/datasets/{name}/status")[1]) for node in nodes]
        return all(status.get("state") == "ready" for status in statuses) and len({status["heads_digest"] for status in statuses}) == 1
    wait_until(has_converged, 60, f"convergence of {name} on {', '.join(node.name for node in nodes)}")


def read_body(node: Node, path: str) -> bytes:
    status, content, _ = node.send("GET", path)
    require(status == 200, f"{node.name}: GET {path} returned {status}: {content[:200]}")
    return content
