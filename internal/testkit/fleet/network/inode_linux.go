package network

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// Sizes and offsets in nlmsghdr, inet_diag_req_v2 and inet_diag_msg. See sock_diag(7).
const (
	requestBytes  = unix.SizeofNlMsghdr + 56
	socketIDStart = unix.SizeofNlMsghdr + 8
	inodeStart    = unix.SizeofNlMsghdr + 68
)

// findSocketInode returns the inode of the IPv4 socket from source to destination.
// It is a hash lookup in the kernel, whereas /proc/net/tcp would list every socket.
func findSocketInode(source, destination *net.TCPAddr) (uint32, error) {
	request := make([]byte, requestBytes)
	binary.NativeEndian.PutUint32(request, requestBytes)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	request[unix.SizeofNlMsghdr], request[unix.SizeofNlMsghdr+1] = unix.AF_INET, unix.IPPROTO_TCP
	socketID := request[socketIDStart:]
	binary.BigEndian.PutUint16(socketID, uint16(source.Port))
	binary.BigEndian.PutUint16(socketID[2:], uint16(destination.Port))
	copy(socketID[4:], source.IP.To4())
	copy(socketID[20:], destination.IP.To4())
	binary.NativeEndian.PutUint64(socketID[40:], math.MaxUint64) // INET_DIAG_NOCOOKIE

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, fmt.Errorf("open a sock_diag socket: %w", err)
	}
	defer func() { _ = unix.Close(descriptor) }()
	if _, err := unix.Write(descriptor, request); err != nil {
		return 0, fmt.Errorf("send a sock_diag request: %w", err)
	}
	response := make([]byte, 1024)
	byteCount, err := unix.Read(descriptor, response)
	if err != nil {
		return 0, fmt.Errorf("read a sock_diag response: %w", err)
	}
	if byteCount < inodeStart+4 || binary.NativeEndian.Uint16(response[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("sock_diag found no socket from %s to %s", source, destination)
	}
	// A closed socket has no inode, and no search would find it.
	if inode := binary.NativeEndian.Uint32(response[inodeStart:]); inode != 0 {
		return inode, nil
	}
	return 0, fmt.Errorf("the socket from %s to %s is closed", source, destination)
}

// CheckSupport returns the reason why this system cannot attribute connections to processes, or nil.
func CheckSupport() error {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer listener.Close()
	client, err := net.DialTCP("tcp4", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = findSocketInode(client.LocalAddr().(*net.TCPAddr), client.RemoteAddr().(*net.TCPAddr))
	return err
}
