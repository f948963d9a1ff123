#!/usr/bin/env python3
"""The process that has started a node in the background exits while the node is paused, so the kernel sends SIGHUP to the orphaned process group.
The node must go on serving, or log why it ends. TEST_CONTROL=1 does not pause it."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import ctypes
LAUNCHER = """import signal, subprocess, sys
signal.signal(signal.SIGHUP, signal.SIG_DFL)
print(subprocess.Popen(sys.argv[1:], stdin=subprocess.DEVNULL, stdout=sys.stderr, preexec_fn=__import__("os").setpgrp).pid, flush=True)
sys.stdin.read()"""
require(ctypes.CDLL(None).prctl(36, 1) == 0, "set-up: PR_SET_CHILD_SUBREAPER failed")
relay, = start_relays(1)
stop_node(relay)
with open(f"{WORK_DIRECTORY}/{relay.name}.log", "w") as log:
    launcher = subprocess.Popen([sys.executable, "-c", LAUNCHER, *relay.process.args], env=ENVIRONMENT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, start_new_session=True)
pid = int(launcher.stdout.readline())


def get_process_state():
    with open(f"/proc/{pid}/stat") as stat:
        return stat.read().rsplit(")", 1)[1].split()[0]


try:
    wait_until(lambda: relay.send("GET", "/readyz")[0] == 200, 30, "set-up: the start")
    log_before = read_log(relay)
    if not os.environ.get("TEST_CONTROL"):
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: get_process_state() == "T", 10, "set-up: the pause")
        time.sleep(1)  # The group stop is complete only once every thread has stopped.
    launcher.communicate()
    has_ended = poll_until(lambda: get_process_state() == "Z", 10) is not None
finally:
    os.kill(pid, signal.SIGKILL)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
finish_check([f"the node ended with status {exit_code} and without a log line"] if has_ended and read_log(relay) == log_before else [])
