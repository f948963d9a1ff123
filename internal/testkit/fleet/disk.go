package fleet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

// getMountPoint returns the root of the file system of a node with disk_mb.
func (n *node) getMountPoint() string { return filepath.Dir(n.process.Config.DataDirectory) }

// mountDisks gives each node with disk_mb a tmpfs of that size. The caller calls unmount even after an error.
func (r *runner) mountDisks(ctx context.Context) (unmount func() error, err error) {
	var mountPoints []string
	unmount = func() (err error) {
		for _, mountPoint := range mountPoints {
			err = errors.Join(err, nodeprocess.RunCommand(context.WithoutCancel(ctx), "umount", mountPoint))
		}
		return err
	}
	for _, n := range r.nodes {
		if n.Group.DiskMB == 0 {
			continue
		}
		size := fmt.Sprintf("size=%d", n.Group.DiskMB*1e6)
		if err := nodeprocess.RunCommand(ctx, "mount", "--mkdir", "-t", "tmpfs", "-o", size, "tmpfs", n.getMountPoint()); err != nil {
			return unmount, err
		}
		mountPoints = append(mountPoints, n.getMountPoint())
	}
	return unmount, nil
}

// injectFullDisk takes all free space of the disk of n with a file, as another program would, and removes it at deadline.
func (r *runner) injectFullDisk(ctx context.Context, n *node, deadline time.Time) {
	fillerFile := filepath.Join(n.getMountPoint(), "filler")
	r.faults.injectFault(faultSlot{nodeName: n.Name, isDisk: true}, deadline, func() {
		file, err := os.Create(fillerFile)
		if err == nil {
			_, err = io.Copy(file, rand.Reader)
			err = errors.Join(err, file.Close())
		}
		if !errors.Is(err, syscall.ENOSPC) {
			r.recordFailure(ctx, n.Name, fmt.Errorf("fill the disk: %w", err))
		}
	}, func() { r.recordFailure(ctx, n.Name, os.Remove(fillerFile)) })
}

// isFullDiskResponse reports whether err is the documented response to a write on a node whose disk can be full.
func (n *node) isFullDiskResponse(err error) bool {
	return n.Group.DiskMB > 0 && getStatusCode(err) == http.StatusInsufficientStorage
}
