package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
)

// Action is what a step does. docs/testing.md describes each.
type Action string

// The actions.
const (
	Phase             Action = "phase"
	Sleep             Action = "sleep"
	SetLoad           Action = "load"
	SetLink           Action = "link"
	Cut               Action = "cut"
	Kill              Action = "kill"
	Stop              Action = "stop"
	Pause             Action = "pause"
	Throttle          Action = "throttle"
	StallFsync        Action = "stall_fsync"
	Offline           Action = "offline"
	Partition         Action = "partition"
	Wipe              Action = "wipe"
	Backup            Action = "backup"
	Restore           Action = "restore"
	Rollback          Action = "rollback"
	Damage            Action = "damage"
	DamageWrite       Action = "damage_write"
	FillDisk          Action = "fill_disk"
	Upgrade           Action = "upgrade"
	SetGrant          Action = "grant"
	Recover           Action = "recover"
	Write             Action = "write"
	Import            Action = "import"
	Withhold          Action = "withhold"
	Release           Action = "release"
	KillDuringSync    Action = "kill_during_sync"
	WaitConverged     Action = "wait_converged"
	WaitVisible       Action = "wait_visible"
	WaitStored        Action = "wait_stored"
	WaitStaged        Action = "wait_staged"
	WaitPruned        Action = "wait_pruned"
	WaitSnapshot      Action = "wait_snapshot"
	KillDuringInstall Action = "kill_during_install"
	ExpectAbsent      Action = "expect_absent"
	ExpectSameSource  Action = "expect_same_source"
)

// Step is one element of a scenario's steps.
type Step struct {
	Action Action `yaml:"do"`
	// Nodes holds node and group names, and Count the size of a random subset of them.
	Nodes []string `yaml:"nodes"`
	Count int      `yaml:"count"`
	// Root narrows the nodes to the one that is the root of the tree when the step runs.
	Root bool `yaml:"root"`
	// Name is that of a phase, a write or a measurement.
	Name string `yaml:"name"`
	// Write refers to the Name of an earlier write or import step.
	Write    string        `yaml:"write"`
	Duration time.Duration `yaml:"for"`
	// Repeat and Interval run the step that many times in the background.
	Repeat           int                  `yaml:"repeat"`
	Interval         time.Duration        `yaml:"every"`
	Timeout          time.Duration        `yaml:"timeout"`
	WritesPerSecond  float64              `yaml:"writes_per_second"`
	ReadsPerSecond   float64              `yaml:"reads_per_second"`
	EditsPerSecond   float64              `yaml:"edits_per_second"`
	DeletesPerSecond float64              `yaml:"deletes_per_second"`
	CPUPercent       float64              `yaml:"cpu_percent"`
	Link             network.LinkSettings `yaml:"link"`
	Grant            Grant                `yaml:"grant"`
	Blocks           uint64               `yaml:"blocks"`
	Keys             uint64               `yaml:"keys"`
	Bytes            uint64               `yaml:"bytes"`
	Kills            int                  `yaml:"kills"`
	RandomBytes      int                  `yaml:"random_bytes"`
	Stall            bool                 `yaml:"stall"`
	Lost             bool                 `yaml:"lost"`
}

func (s *Scenario) validateStep(index int) error {
	step := s.Steps[index]
	nodes, err := s.FindNodes(step.Nodes)
	if err != nil {
		return err
	}
	if step.Count < 0 || step.Count > len(nodes) {
		return fmt.Errorf("count %d is outside 0 to %d, the number of nodes", step.Count, len(nodes))
	}
	if (step.Repeat > 0) != (step.Interval > 0) {
		return errors.New("repeat and every must both be positive, or both be absent")
	}
	if step.Root && (step.Count > 0 || !slices.Contains([]Action{Kill, Stop, Pause, Throttle, StallFsync}, step.Action)) {
		return errors.New("root excludes count, and needs the action kill, stop, pause, throttle or stall_fsync")
	}
	isSingleNode := step.Count == 1 || len(nodes) == 1
	switch step.Action {
	case SetLoad, SetLink, Cut, Kill, Stop, Pause, StallFsync, Offline, Partition, Wipe, Damage, Upgrade, Backup, Recover, Release, WaitConverged:
		return nil
	case SetGrant:
		return s.validateGrant(step.Grant)
	case Phase:
		return checkRequirement(step.Name != "", "a name")
	case Throttle:
		return checkRequirement(step.CPUPercent > 0, "a positive cpu_percent")
	case Sleep, ExpectSameSource:
		return checkRequirement(step.Duration > 0, "a positive for")
	case FillDisk:
		return checkRequirement(!slices.ContainsFunc(nodes, func(n *Node) bool { return n.Group.DiskMB == 0 }), "nodes with disk_mb")
	case DamageWrite:
		return checkRequirement(s.hasEarlierStep(index, func(earlier Step) bool {
			return earlier.Action == Write && earlier.Name == step.Write && earlier.RandomBytes > 0
		}), "write to be the name of an earlier write step with random_bytes")
	case Restore, Rollback:
		return checkRequirement(s.hasEarlierStep(index, func(earlier Step) bool { return earlier.Action == Backup }), "an earlier backup step")
	case Write:
		return checkRequirement(step.Name != "" && isSingleNode, "a name and exactly one node")
	case Import:
		return checkRequirement(step.Name != "" && isSingleNode && step.Blocks > 0, "a name, blocks and exactly one node")
	case KillDuringSync:
		return checkRequirement(step.Blocks > 0 && step.Kills > 0, "blocks and kills")
	case KillDuringInstall:
		return checkRequirement(step.Kills > 0, "kills")
	case WaitSnapshot:
		return checkRequirement(step.Bytes > 0, "bytes")
	case WaitStored, WaitStaged, WaitPruned:
		return checkRequirement(step.Blocks > 0, "blocks")
	case Withhold, WaitVisible, ExpectAbsent:
		return checkRequirement(s.hasEarlierStep(index, func(earlier Step) bool {
			return (earlier.Action == Write || earlier.Action == Import) && earlier.Name == step.Write
		}), "write to be the name of an earlier write or import step")
	}
	return errors.New("unknown action")
}

// HasUpgrade reports whether the nodes start with the executable of an earlier release.
func (s *Scenario) HasUpgrade() bool {
	return slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Action == Upgrade })
}

func (s *Scenario) hasEarlierStep(index int, matches func(Step) bool) bool {
	return slices.ContainsFunc(s.Steps[:index], matches)
}

func checkRequirement(isMet bool, requirement string) error {
	if !isMet {
		return errors.New("the action needs " + requirement)
	}
	return nil
}
