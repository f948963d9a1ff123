#!/usr/bin/env python3
"""If both copies of one unreplicated block are destroyed, only that write may be lost, also if one fsync fails during the reissue.

The tablet runs under a seccomp supervisor. Once armed, it returns EIO from one fdatasync: the first after a pwrite of 32 KiB or more.
TEST_CONTROL=1 does not arm it.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

WRITE_COUNT = int(os.environ.get("WRITE_COUNT", 2000))
SUPERVISOR_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <stddef.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int pair[2], listener, has_large_write = 0;
    char byte = 0, control[CMSG_SPACE(sizeof(int))];
    struct iovec vector = {&byte, 1};
    struct msghdr message = {.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    struct cmsghdr *header = CMSG_FIRSTHDR(&message);
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair);
    if (fork()) {
        struct sock_filter filter[] = {
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 2, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pwrite64, 1, 0),
            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)};
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){5, filter});
        if (listener < 0) return 1;
        *header = (struct cmsghdr){.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
        memcpy(CMSG_DATA(header), &listener, sizeof(int));
        sendmsg(pair[0], &message, 0);
        return execv(NODE_BINARY, argv);
    }
    close(pair[0]);
    if (recvmsg(pair[1], &message, 0) <= 0) return 1;
    memcpy(&listener, CMSG_DATA(header), sizeof(int));
    for (;;) {
        struct pollfd event = {listener, POLLIN};
        struct seccomp_notif request = {0};
        poll(&event, 1, -1);
        if (event.revents & POLLHUP) return 0;
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request)) continue;
        struct seccomp_notif_resp response = {.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        if (request.data.nr == SYS_pwrite64) has_large_write |= request.data.args[2] >= 32768 && !access(TRIGGER_PATH, F_OK);
        else if (has_large_write && !unlink(TRIGGER_PATH)) response.flags = 0, response.error = -EIO;
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
    }
}
"""


def damage_all_copies(node, marker):
    """Flips one bit in each occurrence of marker in the data directory of node. Returns the count of damaged copies."""
    damaged_count = 0
    for directory, _, names in os.walk(node.data_directory):
        for name in names:
            with open(f"{directory}/{name}", "r+b") as file:
                content, offset = file.read(), -1
                while (offset := content.find(marker, offset + 1)) >= 0:
                    os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
                    damaged_count += 1
    return damaged_count


def count_later_writes(node):
    status, content, _ = node.send("GET", "/v1/kv?prefix=later/")
    return len(content.splitlines()) if status == 200 else 0


relay = start_relays(1)[0]
supervisor_path, trigger_path = f"{WORK_DIRECTORY}/supervisor", f"{WORK_DIRECTORY}/fail-one-fsync"
require(shutil.which("cc") and subprocess.run(["cc", "-x", "c", "-", "-o", supervisor_path, f'-DNODE_BINARY="{BINARY}"', f'-DTRIGGER_PATH="{trigger_path}"'],
                                              input=SUPERVISOR_SOURCE, text=True).returncode == 0, "set-up: cannot compile the supervisor")
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
time.sleep(2)
link.set_enabled(False)
marker = os.urandom(64)
tablet.call("PUT", "/v1/kv/destroyed", marker)
for index in range(WRITE_COUNT):
    tablet.put(f"later/{index:05d}", make_random_text(500))
stop_node(tablet)
require(damage_all_copies(tablet, marker) > 0, "set-up: the marker is in no file")
tablet.binary = supervisor_path
tablet.start()
time.sleep(2)
if not os.environ.get("TEST_CONTROL"):
    open(trigger_path, "w").close()
link.set_enabled(True)
wait_for_convergence([relay, tablet], 90)
require(not os.path.exists(trigger_path), "set-up: no fdatasync has failed")
if poll_until(lambda: count_later_writes(relay) == WRITE_COUNT, 40, 1) is None:
    stop_node(tablet)
    tablet.start()
    poll_until(lambda: count_later_writes(relay) == WRITE_COUNT, 10, 1)
status = tablet.get_status()
log_message(describe_node(tablet))
print("".join(line[:240].replace(WORK_DIRECTORY, "") + "\n" for line in read_log(tablet).splitlines() if "level=ERROR" in line), end="")
finish_check([f"{node.name} has {count} of {WRITE_COUNT} intact, acknowledged writes; the tablet reports lost_blocks={status['lost_blocks']} and reissued_blocks={status['reissued_blocks']}"
              for node in (tablet, relay) if (count := count_later_writes(node)) < WRITE_COUNT])
