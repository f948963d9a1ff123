#!/usr/bin/env python3
"""A tablet must be able to stay away from all relays for 640 days after its last contact, and until its reported certificate_expiry_time.

On day 600 the tablet connects with 0 free bytes and is renewed. The space returns, it syncs for 45 s, reconnects, and is stopped cleanly.
It starts again on day 800. TEST_CONTROL=1 frees the space before the renewal."""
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


is_control = os.environ.get("TEST_CONTROL") == "1"
relay, = start_relays(1)
link = Link(relay)
mount_point = mount_tmpfs("tablet-disk", 200)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data", autostart=False)
tablet.credentials = shutil.move(tablet.credentials, f"{mount_point}/credentials.pem")
tablet.start()
wait_for_convergence([relay, tablet])
enrolment_expiry_time = tablet.get_status()["certificate_expiry_time"]

link.set_enabled(False)
restart_on_day([relay, tablet], 600)
filler_path = f"{mount_point}/filler"
with open(filler_path, "wb", buffering=0) as filler, contextlib.suppress(OSError):
    while True:
        filler.write(bytes(1 << 20))
if is_control:
    os.remove(filler_path)
link.set_enabled(True)
time.sleep(6)
if not is_control:
    os.remove(filler_path)
for index in range(45):
    relay.put(f"order/{index}", "open")
    if index == 20:
        tablet.call("POST", "/v1/network-changed")
    time.sleep(1)
wait_for_convergence([relay, tablet])
reported_expiry_time = tablet.get_status()["certificate_expiry_time"]
log_message(f"enrolment expires at {enrolment_expiry_time}, reported expiry time is {reported_expiry_time};", describe_node(tablet))

restart_on_day([relay, tablet], 800)
tablet.put("order/late", "done")
failures = []
if poll_until(lambda: relay.get("order/late")[0] == 200, 30) is None:
    failures.append(f"the tablet is locked out with an unsent write 200 days after its last contact: it reported certificate_expiry_time {reported_expiry_time} "
                    f"before the restart, and {tablet.get_status()['certificate_expiry_time']} after it")
finish_check(failures)
