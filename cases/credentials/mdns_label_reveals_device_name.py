#!/usr/bin/env python3
"""An mDNS answer must reveal no device name.

A client without credentials sends one query, and hashes each name of the documented form tablet-N with the public parts of the answer.
TEST_CONTROL=1 gives the tablet a random name. The script runs in its own network namespace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

import re, struct

ADDRESS, PREFIX_LENGTH = "192.0.2.1", 24
for command in ("link add site0 type veth peer name site1", f"address add {ADDRESS}/{PREFIX_LENGTH} dev site0", "link set site0 up", "link set site1 up"):
    require(subprocess.run(["ip", *command.split()]).returncode == 0, f"set-up: ip {command}")
set_up()
name = os.urandom(16).hex() if os.environ.get("TEST_CONTROL") == "1" else f"tablet-{random.randrange(4000)}"
tablet = Node(name, discovery=True, flags=["--mdns=true"], listen_host=ADDRESS, initialize=True)

query = struct.pack(">6H", 1, 0, 1, 0, 0, 0) + b"\x06_dagkv\x04_tcp\x05local\x00" + struct.pack(">2H", 12, 1)
answers = []
with socket.socket(type=socket.SOCK_DGRAM) as client:
    client.bind((ADDRESS, 0))
    client.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(ADDRESS))
    client.settimeout(1)

    def request_answer():
        client.sendto(query, ("224.0.0.251", 5353))
        answers.append(client.recv(9000).decode("latin-1"))
        return True

    wait_until(request_answer, 30, "set-up: mDNS answer")
fleet_id = "".join(re.findall("fleet=([0-9a-f]+)", answers[0]))
matching_names = [candidate for candidate in (f"tablet-{index}" for index in range(4000))
                  if hashlib.sha256(f"{fleet_id}{candidate}{ADDRESS}/{PREFIX_LENGTH}".encode()).hexdigest()[:16] in answers[0]]
finish_check([f"one mDNS answer identifies the device as {matching_names[0]}"] if matching_names == [tablet.name] else [])
