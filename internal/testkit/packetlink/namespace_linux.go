package packetlink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "packetlink"
	// namespaceVariable is set for the processes in a namespace that RunInNamespace created.
	namespaceVariable = "DAGKVTEST_PACKET_NAMESPACE"
)

// IsInNamespace reports whether RunInNamespace started this process or an ancestor.
func IsInNamespace() bool { return os.Getenv(namespaceVariable) != "" }

// RunInNamespace runs this program again with arguments, in a new network namespace
// without a route to any other, and waits for it. The end of ctx sends it SIGTERM.
func RunInNamespace(ctx context.Context, arguments []string, output, errorOutput io.Writer) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", `ip link set lo up && exec "$0" "$@"`, executable}, arguments...)...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), namespaceVariable+"=1", "NO_PROXY=*"), output, errorOutput
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if err := command.Start(); err != nil {
		return fmt.Errorf("create a network namespace, which needs root: %w", err)
	}
	return command.Wait()
}

func openDevice() (io.ReadWriteCloser, error) {
	if !IsInNamespace() {
		return nil, errors.New("the process is not in a namespace of RunInNamespace")
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(deviceName)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	}
	// The runtime can poll the descriptor only once it has a device.
	device := os.NewFile(uintptr(descriptor), deviceName)
	if err == nil {
		err = configureDevice()
	}
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return device, nil
}

func configureDevice() error {
	// A namespace's default is limited to the host's tcp_allowed_congestion_control, and a route's is not.
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf(`address add %[2]v/32 dev %[1]s
link set %[1]s mtu %[3]d txqueuelen 10000 up
route add 198.18.0.0/15 dev %[1]s congctl cubic
route add %[4]v/17 dev %[1]s congctl lock cubic
route add %[5]v/17 dev %[1]s congctl lock cubic
`, deviceName, deviceAddress, mtuBytes, buildAddress(targetPrefix, FirstCubicOnlyID), buildAddress(clientPrefix, FirstCubicOnlyID)))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("configure %s with ip: %w: %s", deviceName, err, output)
	}
	// Both settings belong to the namespace. Without the second, a run would inherit the previous one's TCP state.
	return errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/route_localnet", []byte("1"), 0),
		os.WriteFile("/proc/sys/net/ipv4/tcp_no_metrics_save", []byte("1"), 0),
	)
}
