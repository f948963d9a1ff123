#!/usr/bin/env python3
"""A tablet writes while its clock is a day ahead. The clock is corrected while it runs, and its app then overwrites five orders.
A revert from just before those writes must restore all five. TEST_CONTROL=1 has the right clock throughout."""
import ctypes, datetime, struct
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


def reset_clock_offset(node):
    """Sets OFFSET_S of a process of create_clock_launcher to 0."""
    addresses = []
    for process_id in (os.getpid(), node.process.pid):
        with open(f"/proc/{process_id}/auxv", "rb") as auxiliary_vector:
            addresses.append(dict(struct.iter_unpack("QQ", auxiliary_vector.read()))[33])
    entry_address = ctypes.cast(getattr(ctypes.CDLL("linux-vdso.so.1"), "__vdso_clock_gettime"), ctypes.c_void_p).value
    with open(f"/proc/{node.process.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(entry_address - addresses[0] + addresses[1] + 14)
        memory.write(bytes(4))


KEYS = [f"order/{index}" for index in range(5)]
relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], autostart=False)
tablet.binary = create_clock_launcher(0 if os.environ.get("TEST_CONTROL") == "1" else 1)
tablet.start()
for key in KEYS:
    relay.put(key, "good")
wait_for_convergence([relay, tablet])
tablet.put("note", "first")
reset_clock_offset(tablet)
time.sleep(2)
since = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
time.sleep(1)
for key in KEYS:
    tablet.put(key, "bad")
wait_for_convergence([relay, tablet])
outcomes = [json.loads(line)["outcome"] for line in relay.send("POST", f"/v1/revert?author=tablet&prefix=order/&since={since}")[1].splitlines()]
values = [relay.get(key)[1] for key in KEYS]
finish_check([] if set(values) == {"good"} else [f"the revert returned {outcomes}, and the orders are {values}, expected 'good'"])
