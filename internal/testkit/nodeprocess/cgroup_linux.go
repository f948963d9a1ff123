package nodeprocess

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

const cgroupRoot = "/sys/fs/cgroup"

// cgroup is the directory of a memory cgroup that this package created.
type cgroup string

// CheckMemoryLimit returns the reason why Limits.MemoryBytes is unavailable, or nil.
func CheckMemoryLimit() error {
	group, err := createCgroup(TabletMemoryBytes)
	if err != nil {
		return err
	}
	return group.remove()
}

// createCgroup creates a child of the caller's cgroup, so the caller's own limits still apply.
func createCgroup(memoryBytes int64) (group cgroup, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("a memory cap needs write access to the current cgroup, and under cgroup v2 "+
				"the memory controller in its cgroup.subtree_control: %w", err)
		}
	}()
	parent, isVersion1, err := findMemoryCgroup()
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(parent, "dagkv-")
	if err != nil {
		return "", err
	}
	group = cgroup(directory)
	limitFile, swapFile, swapBytes := "memory.max", "memory.swap.max", int64(0)
	if isVersion1 {
		limitFile, swapFile, swapBytes = "memory.limit_in_bytes", "memory.memsw.limit_in_bytes", memoryBytes
	}
	if err := group.writeNumber(limitFile, memoryBytes); err != nil {
		return "", errors.Join(err, group.remove())
	}
	// A kernel without swap accounting has no swapFile.
	if err := group.writeNumber(swapFile, swapBytes); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", errors.Join(err, group.remove())
	}
	return group, nil
}

func findMemoryCgroup() (directory string, isVersion1 bool, err error) {
	self, err := procfs.Self()
	if err != nil {
		return "", false, err
	}
	groups, err := self.Cgroups()
	for _, group := range groups {
		if slices.Contains(group.Controllers, "memory") {
			return filepath.Join(cgroupRoot, "memory", group.Path), true, nil
		}
		if group.HierarchyID == 0 {
			directory = filepath.Join(cgroupRoot, group.Path)
		}
	}
	if directory == "" {
		return "", false, errors.Join(errors.New("/proc/self/cgroup lists no memory cgroup"), err)
	}
	return directory, false, nil
}

func (c cgroup) addProcess(pid int) error { return c.writeNumber("cgroup.procs", int64(pid)) }

func (c cgroup) writeNumber(name string, number int64) error {
	file, err := os.OpenFile(filepath.Join(string(c), name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(strconv.FormatInt(number, 10))
	return errors.Join(err, file.Close())
}

// remove deletes the empty cgroup. Its error also reports a kill at the memory cap.
func (c cgroup) remove() error {
	var killError error
	for _, name := range []string{"memory.oom_control", "memory.events"} {
		events, _ := os.ReadFile(filepath.Join(string(c), name)) // Each cgroup version has one of the two.
		if _, count, found := strings.Cut(string(events), "\noom_kill "); found && !strings.HasPrefix(count, "0") {
			killError = errors.New("the process exceeded its memory cap")
		}
	}
	return errors.Join(killError, os.Remove(string(c)))
}
