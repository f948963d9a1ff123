#!/usr/bin/env python3
"""A tablet must be able to stay away from all relays for 640 days after its last contact, also if a relay that renewed it has been revoked.

A relay whose clock is 365 days ahead renews the tablet on day 0, and is revoked. The tablet syncs with the other relay on day 360,
and returns on day 740. TEST_CONTROL=1 leaves the clock of the first relay correct."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

# Runs the binary with an offset on CLOCK_REALTIME, for that process only. Go reads the clock through the vDSO, which libfaketime
# does not intercept, so a child process replaces the entry of __vdso_clock_gettime at the exec. x86-64 only.
CLOCK_LAUNCHER_SOURCE = r'''
import ctypes, os, struct, sys
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXEC, AT_SYSINFO_EHDR = 17, 0x4206, 0x10, 33
libc = ctypes.CDLL(None)
libc.ptrace.argtypes = [ctypes.c_long] * 4


def read_vdso_address(process_id):
    with open(f"/proc/{process_id}/auxv", "rb") as auxiliary_vector:
        return dict(struct.iter_unpack("QQ", auxiliary_vector.read()))[AT_SYSINFO_EHDR]


process_id = os.getpid()
entry_offset = ctypes.cast(ctypes.CDLL("linux-vdso.so.1").__vdso_clock_gettime, ctypes.c_void_p).value - read_vdso_address(process_id)
read_descriptor, write_descriptor = os.pipe()
if os.fork() == 0:
    os.write(write_descriptor, b"1" if libc.ptrace(PTRACE_SEIZE, process_id, 0, PTRACE_O_TRACEEXEC) == 0 else b"0")
    os.waitpid(process_id, 0)
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
        memory.seek(read_vdso_address(process_id) + entry_offset)
        # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz return; add qword [rsi], OFFSET_S; return: ret
        memory.write(b"\xb8\xe4\x00\x00\x00\x0f\x05\x85\xff\x75\x07\x48\x81\x06" + struct.pack("<i", OFFSET_S) + b"\xc3")
    libc.ptrace(PTRACE_DETACH, process_id, 0, 0)
    os._exit(0)
if os.read(read_descriptor, 1) != b"1":
    sys.exit("set-up: PTRACE_SEIZE failed")
os.execv(BINARY, [BINARY, *sys.argv[1:]])
'''


def create_clock_launcher(offset_days):
    """Returns the path of an executable that runs BINARY with its wall clock offset by offset_days."""
    path = f"{WORK_DIRECTORY}/dagkv-clock{offset_days:+}"
    with open(path, "w") as launcher:
        launcher.write(f"#!{sys.executable}\nBINARY, OFFSET_S = {BINARY!r}, {int(offset_days * 86400)}\n{CLOCK_LAUNCHER_SOURCE}")
    os.chmod(path, 0o700)
    return path


def restart_on_day(nodes, day):
    binary = create_clock_launcher(day)
    for node in reversed(nodes):
        stop_node(node)
    for node in nodes:
        node.binary = binary
        node.start()


remaining_relay, retired_relay = start_relays(2)
tablet = Node("tablet", peers=[retired_relay])
wait_for_convergence([remaining_relay, retired_relay, tablet])
restart_on_day([retired_relay], 0 if os.environ.get("TEST_CONTROL") == "1" else 365)
time.sleep(6)
stop_node(retired_relay)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", retired_relay.name, "--api", f"127.0.0.1:{remaining_relay.api_port}")

tablet.peers = [remaining_relay.port]
restart_on_day([remaining_relay, tablet], 360)
tablet.put("order/1", "done")
wait_for_convergence([remaining_relay, tablet])
time.sleep(6)

restart_on_day([remaining_relay, tablet], 740)
tablet.put("order/2", "done")
failures = []
if poll_until(lambda: remaining_relay.get("order/2")[0] == 200, 30) is None:
    errors = [peer.get("last_error") for peer in remaining_relay.get_status()["peers"] if peer["name"] == tablet.name]
    failures.append(f"the tablet is locked out with an unsent write 380 days after its last contact, "
                    f"and reports certificate_expiry_time {tablet.get_status()['certificate_expiry_time']}: {errors}")
finish_check(failures)
