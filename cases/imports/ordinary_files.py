#!/usr/bin/env python3
"""Ordinary files must be read correctly, or be refused with a message that names the cause and has no incorrect hint."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *

import re

set_up()
relay = Node("relay", "relay", initialize=True)
api = ["--api", f"127.0.0.1:{relay.api_port}"]
results = {}


def run_on_file(file_name, content, *arguments):
    """Appends the file's path to arguments, and returns (exit code, standard output, standard error without the path)."""
    path = f"{WORK_DIRECTORY}/{file_name}"
    with open(path, "wb") as file:
        file.write(content)
    result = subprocess.run([BINARY, *arguments, path], env=ENVIRONMENT, capture_output=True, text=True, timeout=30)
    return result.returncode, result.stdout, result.stderr.replace(path, "FILE").strip()


def enroll_names(content):
    return run_on_file("names.txt", content, "fleet", "enroll", CA_DIRECTORY, "--role", "tablet", "--json",
                       "--out-dir", tempfile.mkdtemp(dir=WORK_DIRECTORY), "--names-file")


# The rows of a CouchDB _all_docs?include_docs=true dump, after the jq command that the refusal suggests.
row = {"id": "wo-1", "key": "wo-1", "value": '{"rev":"1-ab"}', "doc": {"_id": "wo-1", "task": "replace seal"}}
code, _, message = run_on_file("rows.jsonl", json.dumps(row).encode(), "import", *api)
results["CouchDB rows"] = "doc" in message or "replace seal" in (relay.get("wo-1")[1] or ""), f"exit code {code}, value {relay.get('wo-1')[1]}"
code, _, message = run_on_file("orders.json", b'{"_id":{"$oid":"01"},"task":"flush"}\n{"_id":{"$oid":"02"},"task":"test"}\n', "import", *api)
results["mongoexport"] = code == 0 or "array" not in message, message

# A valid CARv1 file with one raw block, as IPFS tools write it.
cid = b"\x01\x55\x12\x20" + hashlib.sha256(b"note").digest()
header = b"\xa2\x65roots\x81\xd8\x2a\x58\x25\x00" + cid + b"\x67version\x01"
code, _, message = run_on_file("other.car", bytes([len(header)]) + header + bytes([40]) + cid + b"note", "import", "--format", "car", *api)
results["CAR of another program"] = code != 0 and "CBOR bytes" not in message and "CBOR argument" not in message, message

with open(relay.credentials) as file:
    pem = file.read()
for name, content, cause in (("UTF-16", pem.encode("utf-16"), "UTF-16|encoding"), ("CR", pem.replace("\n", "\r").encode(), "line"),
                             ("indented", re.sub("(?m)^", "  ", pem).encode(), "indent|space")):
    code, _, message = run_on_file("device.pem", content, "init", "--data", tempfile.mkdtemp(dir=WORK_DIRECTORY), "--credentials")
    results[f"credentials, {name}"] = code == 0 or bool(re.search(cause, message)), message

for name, content, incorrect_name in (("trailing comment", b"tablet-1 # spare\n", "tablet-1 # spare"), ("PowerShell table", b"\r\nName\r\n----\r\ntablet-2\r\n", "----")):
    code, output, message = enroll_names(content)
    names = [json.loads(line)["name"] for line in output.splitlines()]
    results[f"names, {name}"] = incorrect_name not in names or bool(message), f"enrolled {names}"
code, _, message = enroll_names(",".join(f"tablet-north-{i:04d}" for i in range(4000)).encode())
results["names, 4,000 on one line"] = code != 0 and "line 1" in message, message

failures = {name: detail for name, (is_correct, detail) in results.items() if not is_correct}
for name, detail in failures.items():
    print(f"{name}: {detail}", flush=True)
require(not failures, f"{len(failures)} of {len(results)} files were misread or got an unclear message")
print(f"0 of {len(results)} files failed")
