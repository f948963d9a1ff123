// Package scenario reads scenario files: the nodes of a fleet, their links, and a sequence of steps.
package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
)

// MaxNodes keeps a fleet's ports, three per node, below the usual ephemeral range.
const MaxNodes = 5000

// The values of Scenario.Workload.
const (
	Rewrites = "rewrites"
	Orders   = "orders"
)

// Scenario is a scenario file. docs/testing.md describes its fields.
type Scenario struct {
	Seed             uint64        `yaml:"seed"`
	Workload         string        `yaml:"workload"`
	DatasetKeys      int           `yaml:"dataset_keys"`
	DatasetBatchSize int           `yaml:"dataset_batch_size"`
	StatusInterval   time.Duration `yaml:"status_interval"`
	TracesPerSecond  float64       `yaml:"traces_per_second"`
	FullScanCount    int           `yaml:"full_scan_count"`
	DisableDiscovery bool          `yaml:"disable_discovery"`
	Verify           bool          `yaml:"verify"`
	ExpectsPurges    bool          `yaml:"expects_purges"`
	Datasets         []Dataset     `yaml:"datasets"`
	Groups           []*Group      `yaml:"groups"`
	Steps            []Step        `yaml:"steps"`

	// Name is the file's name without its extension.
	Name string `yaml:"-"`
	// Nodes lists the members of all groups, in order.
	Nodes []*Node `yaml:"-"`
}

// Group describes nodes that are configured alike.
type Group struct {
	Name      string               `yaml:"name"`
	Role      string               `yaml:"role"`
	Count     int                  `yaml:"count"`
	Listen    bool                 `yaml:"listen"`
	Peers     []string             `yaml:"peers"`
	PeerCount int                  `yaml:"peer_count"`
	Link      network.LinkSettings `yaml:"link"`
	EmptyDisk bool                 `yaml:"empty_disk"`
	Stopped   bool                 `yaml:"stopped"`
	Observer  bool                 `yaml:"observer"`
	Cores     int                  `yaml:"cores"`
	MemoryMB  int64                `yaml:"memory_mb"`
	DiskMB    int64                `yaml:"disk_mb"`
	MaxCopies float64              `yaml:"max_copies"`
	Machines  []int                `yaml:"machines"`
	Grant     Grant                `yaml:"grant"`
	Arguments []string             `yaml:"arguments"`
}

// Node is one member of a group, named GROUP-NUMBER.
type Node struct {
	Name  string
	Group *Group
	// Index is the position in Scenario.Nodes, and Number the position in Group.
	Index, Number int
	// Peers are the node's configured peers.
	Peers []*Node
}

// FindMachine returns the index of the machine that runs n.
func (n *Node) FindMachine(machineCount int) int {
	if machines := n.Group.Machines; len(machines) > 0 {
		return machines[n.Number%len(machines)] % machineCount
	}
	return n.Index % machineCount
}

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	s.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	return s, nil
}

// Parse decodes and validates the content of a scenario file.
func Parse(content []byte) (*Scenario, error) {
	s := &Scenario{Workload: Rewrites, DatasetBatchSize: 1000, StatusInterval: time.Second, TracesPerSecond: 10, FullScanCount: 12}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); err != nil {
		return nil, err
	}
	if len(s.Groups) == 0 || s.StatusInterval <= 0 || s.FullScanCount <= 0 || s.DatasetKeys < 0 {
		return nil, errors.New("groups must not be empty, status_interval and full_scan_count must be positive, and dataset_keys must not be negative")
	}
	if s.Workload != Rewrites && s.Workload != Orders {
		return nil, fmt.Errorf("workload is %q, expected %s or %s", s.Workload, Rewrites, Orders)
	}
	for index, group := range s.Groups {
		if err := s.addGroup(group); err != nil {
			return nil, fmt.Errorf("group %d: %w", index+1, err)
		}
	}
	if first := s.Groups[0]; first.EmptyDisk || first.Stopped {
		return nil, errors.New("the first group opens the dataset, so it must set neither empty_disk nor stopped")
	}
	for _, group := range s.Groups {
		if err := s.assignPeers(group); err != nil {
			return nil, fmt.Errorf("peers of group %q: %w", group.Name, err)
		}
	}
	if err := s.validateDatasets(); err != nil {
		return nil, err
	}
	for index := range s.Steps {
		if err := s.validateStep(index); err != nil {
			return nil, fmt.Errorf("step %d (%s): %w", index+1, s.Steps[index].Action, err)
		}
	}
	return s, nil
}

func (s *Scenario) addGroup(group *Group) error {
	if group == nil || group.Name == "" || group.Role != "relay" && group.Role != "tablet" {
		return errors.New(`a group needs a name, and the role "relay" or "tablet"`)
	}
	if _, err := s.FindNodes([]string{group.Name}); err == nil {
		return fmt.Errorf("name %q is used twice", group.Name)
	}
	group.Count, group.Cores = cmp.Or(group.Count, 1), cmp.Or(group.Cores, 2)
	group.MaxCopies = cmp.Or(group.MaxCopies, 1)
	group.Listen = group.Listen || group.Role == "relay"
	if group.Count < 0 || group.Count > MaxNodes-len(s.Nodes) {
		return fmt.Errorf("count %d is negative or brings the fleet above %d nodes", group.Count, MaxNodes)
	}
	if len(group.Machines) > 0 && slices.Min(group.Machines) < 0 {
		return fmt.Errorf("machines %v has a negative index", group.Machines)
	}
	for number := range group.Count {
		s.Nodes = append(s.Nodes, &Node{Name: fmt.Sprintf("%s-%d", group.Name, number), Group: group, Index: len(s.Nodes), Number: number})
	}
	return nil
}

// assignPeers rotates through the candidates, which spreads a group evenly and connects it as a ring if it names itself.
func (s *Scenario) assignPeers(group *Group) error {
	if len(group.Peers) == 0 {
		return nil
	}
	candidates, err := s.FindNodes(group.Peers)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(candidates, func(n *Node) bool { return !n.Group.Listen }); index >= 0 {
		return fmt.Errorf("node %s does not listen", candidates[index].Name)
	}
	peerCount := cmp.Or(group.PeerCount, len(candidates))
	for _, n := range s.Nodes {
		for offset := 0; n.Group == group && offset < len(candidates) && len(n.Peers) < peerCount; offset++ {
			if candidate := candidates[(n.Number+offset)%len(candidates)]; candidate != n {
				n.Peers = append(n.Peers, candidate)
			}
		}
	}
	return nil
}

// NeedsPackets reports whether any link needs the packet level. All links then run on it.
func (s *Scenario) NeedsPackets() bool {
	return slices.ContainsFunc(s.Groups, func(group *Group) bool { return group.Link.NeedsPackets() }) ||
		slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Link.NeedsPackets() })
}

// IsLossy reports whether the link of n, or one that a step may give it, interrupts traffic.
func (s *Scenario) IsLossy(n *Node) bool {
	interrupts := func(link network.LinkSettings) bool {
		return link != network.LinkSettings{RoundTrip: link.RoundTrip, MegabitsPerSecond: link.MegabitsPerSecond}
	}
	return interrupts(n.Group.Link) || slices.ContainsFunc(s.Steps, func(step Step) bool {
		return interrupts(step.Link) && (len(step.Nodes) == 0 || slices.Contains(step.Nodes, n.Name) || slices.Contains(step.Nodes, n.Group.Name))
	})
}

// FindNodes returns the nodes with the given node or group names, or all nodes if names is empty.
func (s *Scenario) FindNodes(names []string) ([]*Node, error) {
	for _, name := range names {
		if !slices.ContainsFunc(s.Nodes, func(n *Node) bool { return n.Name == name || n.Group.Name == name }) {
			return nil, fmt.Errorf("no node or group is named %q", name)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool {
		return len(names) > 0 && !slices.Contains(names, n.Name) && !slices.Contains(names, n.Group.Name)
	}), nil
}

// SelectNodes returns the nodes of one repetition of a step. Every machine gets the same result.
func (s *Scenario) SelectNodes(stepIndex, repetition int) []*Node {
	step := s.Steps[stepIndex]
	nodes, _ := s.FindNodes(step.Nodes) // Parse validated the names.
	if step.Count == 0 {
		return nodes
	}
	random := rand.New(rand.NewPCG(s.Seed, uint64(stepIndex)<<32|uint64(repetition)))
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:step.Count]
}
