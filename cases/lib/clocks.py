"""Runs a node with an offset on CLOCK_REALTIME, for that process only. x86-64 only.

Go reads the clock through the vDSO, which libfaketime does not intercept, so a child process replaces the entry of __vdso_clock_gettime at the exec.
"""
import ctypes
import os
import struct
import sys

from fleet import BINARY, WORK_DIRECTORY, Node

AT_SYSINFO_EHDR = 33
# The index of the 32-bit offset in the code that LAUNCHER_SOURCE writes.
OFFSET_INDEX = 14
LAUNCHER_SOURCE = r'''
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


def create_clock_launcher(offset_s: int) -> str:
    """Returns the path of an executable that runs BINARY with its wall clock offset by offset_s."""
    path = f"{WORK_DIRECTORY}/dagkv-clock{offset_s:+}"
    with open(path, "w") as launcher:
        launcher.write(f"#!{sys.executable}\nBINARY, OFFSET_S = {BINARY!r}, {offset_s}\n{LAUNCHER_SOURCE}")
    os.chmod(path, 0o700)
    return path


def read_vdso_address(process_id: int) -> int:
    with open(f"/proc/{process_id}/auxv", "rb") as auxiliary_vector:
        return dict(struct.iter_unpack("QQ", auxiliary_vector.read()))[AT_SYSINFO_EHDR]


def set_clock_offset(node: Node, offset_s: int) -> None:
    """Steps the wall clock of a running process of create_clock_launcher, as NTP does."""
    entry_address = ctypes.cast(getattr(ctypes.CDLL("linux-vdso.so.1"), "__vdso_clock_gettime"), ctypes.c_void_p).value
    with open(f"/proc/{node.process.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(entry_address - read_vdso_address(os.getpid()) + read_vdso_address(node.process.pid) + OFFSET_INDEX)
        memory.write(struct.pack("<i", offset_s))
