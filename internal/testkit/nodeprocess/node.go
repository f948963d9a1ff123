package nodeprocess

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	// Polling starts fast, to time a restart, and slows down, to spare a large fleet.
	minPollInterval = 2 * time.Millisecond
	maxPollInterval = 100 * time.Millisecond
	logTailBytes    = 2000
)

// Config describes one "dagkv serve" process. mDNS is off unless ExtraArguments has "--mdns=true".
type Config struct {
	Binary          string
	DataDirectory   string
	CredentialsFile string
	// ListenAddress and APIAddress default to free loopback ports.
	ListenAddress    string
	APIAddress       string
	AdvertiseAddress string
	Peers            []string
	DisableDiscovery bool
	FaultInjection   bool
	// Token authorizes API requests. It defaults to a random one.
	Token          string
	ExtraArguments []string
	// Environment, LogFile and Limits are as in Command.
	Environment []string
	LogFile     string
	Limits      Limits
}

// BuildArguments returns the command line, without the binary.
func (c *Config) BuildArguments() []string {
	arguments := []string{
		"serve", "--data", c.DataDirectory, "--credentials", c.CredentialsFile,
		"--listen", c.ListenAddress, "--api", c.APIAddress, "--mdns=false",
	}
	if c.AdvertiseAddress != "" {
		arguments = append(arguments, "--advertise", c.AdvertiseAddress)
	}
	for _, peer := range c.Peers {
		arguments = append(arguments, "--peer", peer)
	}
	if c.DisableDiscovery {
		arguments = append(arguments, "--discovery=false")
	}
	if c.FaultInjection {
		arguments = append(arguments, "--fault-injection")
	}
	return append(arguments, c.ExtraArguments...)
}

// Node is a dagkv node that can be started repeatedly on the same ports. Its
// methods are safe for concurrent use.
type Node struct {
	// Config has its defaults filled in. A change takes effect at the next Start.
	Config Config

	mutex   sync.Mutex
	process *Process
}

// NewNode fills in the defaults of config and returns a node that is not started.
func NewNode(config Config) (*Node, error) {
	for _, address := range []*string{&config.ListenAddress, &config.APIAddress} {
		if *address == "" {
			var err error
			if *address, err = AllocateAddress(); err != nil {
				return nil, err
			}
		}
	}
	if config.Token == "" {
		config.Token = rand.Text()
	}
	return &Node{Config: config}, nil
}

// Start starts the node, or restarts it after Stop or Kill. It does not wait for the API.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil && n.process.IsRunning() {
		return fmt.Errorf("node %s is already running", n.Config.DataDirectory)
	}
	process, err := StartProcess(Command{
		Binary:      n.Config.Binary,
		Arguments:   n.Config.BuildArguments(),
		Environment: append([]string{"DAGKV_TOKEN=" + n.Config.Token}, n.Config.Environment...),
		LogFile:     n.Config.LogFile,
		Limits:      n.Config.Limits,
	})
	if err == nil {
		n.process = process
	}
	return err
}

// Process returns the most recently started process, or nil before the first Start.
func (n *Node) Process() *Process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// IsRunning reports whether the node has a process that has not exited.
func (n *Node) IsRunning() bool {
	process := n.Process()
	return process != nil && process.IsRunning()
}

// Stop shuts the node down cleanly, if it is running.
func (n *Node) Stop() error {
	if !n.IsRunning() {
		return nil
	}
	if err := n.Process().Stop(); err != nil {
		return n.describeFailure("did not stop cleanly", err)
	}
	return nil
}

// Kill ends the node with SIGKILL, if it is running.
func (n *Node) Kill() {
	if process := n.Process(); process != nil {
		process.Kill()
	}
}

// CheckRunning returns nil while the node runs, and otherwise an error with its exit status and the end of its log.
func (n *Node) CheckRunning() error {
	process := n.Process()
	switch {
	case process == nil:
		return fmt.Errorf("node %s was never started", n.Config.DataDirectory)
	case process.IsRunning():
		return nil
	default:
		return n.describeFailure("exited", errors.Join(os.ErrProcessDone, process.Wait()))
	}
}

// WaitUntilHealthy waits until the API answers. It fails at once if the node exits.
func (n *Node) WaitUntilHealthy(ctx context.Context) error { return n.waitForEndpoint(ctx, "/healthz") }

// WaitUntilReady waits until the node serves data. It fails at once if the node exits.
func (n *Node) WaitUntilReady(ctx context.Context) error { return n.waitForEndpoint(ctx, "/readyz") }

func (n *Node) waitForEndpoint(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Config.APIAddress+path, http.NoBody)
	if err != nil {
		return err
	}
	request.Close = true
	for start := time.Now(); ; {
		if err := n.CheckRunning(); err != nil {
			return err
		}
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-time.After(min(minPollInterval+time.Since(start)/50, maxPollInterval)):
		case <-ctx.Done():
			return n.describeFailure("did not answer 200 on "+path, ctx.Err())
		}
	}
}

func (n *Node) describeFailure(failure string, cause error) error {
	log, _ := os.ReadFile(n.Config.LogFile) // The log is optional.
	return fmt.Errorf("node %s %s: %w\n%s", n.Config.DataDirectory, failure, cause, log[max(0, len(log)-logTailBytes):])
}

// RunCommand runs a short command, such as "dagkv fleet init", and puts its output in any error.
func RunCommand(ctx context.Context, binary string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w\n%s", binary, arguments, err, output)
	}
	return nil
}

// BuildBinary compiles the dagkv command to outputFile. The working directory
// must be inside a module that contains or requires it.
func BuildBinary(ctx context.Context, outputFile string) error {
	// Only the command's own module has the checksums of all its dependencies.
	moduleDirectory, listError := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/norvane/dagkv").Output()
	outputFile, err := filepath.Abs(outputFile)
	if err = errors.Join(listError, err); err != nil {
		return fmt.Errorf("find the dagkv module from the working directory: %w", err)
	}
	return RunCommand(ctx, "go", "-C", strings.TrimSpace(string(moduleDirectory)), "build", "-o", outputFile, "./cmd/dagkv")
}
