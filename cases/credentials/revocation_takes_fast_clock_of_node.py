#!/usr/bin/env python3
"""A revoked relay's renewals must end 730 days after its revocation, also if the revocation is handed to a node whose clock is ahead.

A relay whose clock is 700 days ahead renews a tablet. The operator, whose clock is correct, revokes it through a tablet whose clock is 10 years ahead.
Observed: the CA signs the wrong time, for good, so the renewal keeps its 1,430 days. TEST_CONTROL=1 gives that tablet the correct clock."""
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


def create_clock_launcher(offset_days: int) -> str:
    """Returns the path of an executable that runs BINARY with its wall clock offset by offset_days."""
    path = f"{WORK_DIRECTORY}/dagkv-clock{offset_days:+}"
    with open(path, "w") as launcher:
        launcher.write(f"#!{sys.executable}\nBINARY, OFFSET_S = {BINARY!r}, {int(offset_days * 86400)}\n{CLOCK_LAUNCHER_SOURCE}")
    os.chmod(path, 0o700)
    return path


relay, stolen_relay = start_relays(2)
stop_node(stolen_relay)
stolen_relay.binary = create_clock_launcher(700)
stolen_relay.start()
tablet = Node("tablet", peers=[stolen_relay])
limit = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 732 * 86400))
wait_until(lambda: tablet.get_status()["certificate_expiry_time"] > limit, 30, "set-up: renewal")
stop_node(stolen_relay)
stop_node(tablet)
service_tablet = Node("service-tablet", peers=[relay], binary=BINARY if os.environ.get("TEST_CONTROL") == "1" else create_clock_launcher(3650))
wait_for_convergence([relay, service_tablet])
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", stolen_relay.name, "--api", f"127.0.0.1:{service_tablet.api_port}")
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", stolen_relay.name, "--api", f"127.0.0.1:{relay.api_port}")
tablet.peers = [relay.port]
tablet.start()
revocations = relay.call("GET", "/v1/revocations")["revocations"]
wait_until(lambda: tablet.call("GET", "/v1/revocations")["revocations"], 30, "set-up: the tablet has the revocation")
expiry_time = tablet.get_status()["certificate_expiry_time"]
finish_check([f"the revoked relay's renewal is valid until {expiry_time}, expected at most {limit}: {revocations}"] if expiry_time > limit else [])
