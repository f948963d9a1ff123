#!/usr/bin/env python3
"""Revoking a relay must not lock out the tablets that it renewed.

A relay renews a tablet's certificate on day 100. It is then revoked from a machine whose clock is 3 years behind, as after a reset of its RTC.
The command is repeated with the correct clock. The tablet's enrolment and its renewal are both still valid, so its write must reach the other relay.
TEST_CONTROL=1 uses the correct clock for both commands."""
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


is_control = os.environ.get("TEST_CONTROL") == "1"
remaining_relay, retired_relay = start_relays(2)
tablet = Node("tablet", peers=[retired_relay])
nodes = [remaining_relay, retired_relay, tablet]
wait_for_convergence(nodes)
enrolment_expiry_time = tablet.get_status()["certificate_expiry_time"]

correct_clock_binary = create_clock_launcher(100)
for node in nodes:
    stop_node(node)
    node.binary = correct_clock_binary
    node.start()
wait_until(lambda: tablet.get_status()["certificate_expiry_time"] > enrolment_expiry_time, 30, "set-up: renewal")
stop_node(retired_relay)
stop_node(tablet)
tablet.peers = [remaining_relay.port]

arguments = ["fleet", "revoke", CA_DIRECTORY, "--name", retired_relay.name, "--api", f"127.0.0.1:{remaining_relay.api_port}"]
first_binary = correct_clock_binary if is_control else create_clock_launcher(100 - 3 * 365)
result = subprocess.run([first_binary, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)
log_message(f"exit code {result.returncode}, stdout {result.stdout!r}, stderr {result.stderr!r}")
run_cli(*arguments, binary=correct_clock_binary)

tablet.start()
tablet.put("order/1", "done")
failures = []
if poll_until(lambda: remaining_relay.get("order/1")[0] == 200, 60) is None:
    errors = [peer.get("last_error") for peer in remaining_relay.get_status()["peers"] if peer["name"] == tablet.name]
    failures.append(f"the tablet is locked out with an unsent write, although its enrolment is valid until {enrolment_expiry_time} "
                    f"and its renewal until {tablet.get_status()['certificate_expiry_time']}: {errors}")
finish_check(failures)
