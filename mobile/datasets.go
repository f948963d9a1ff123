package mobile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv"
)

// The values of Dataset.Access.
const (
	AccessRead    = string(dagkv.AccessRead)
	AccessWrite   = string(dagkv.AccessWrite)
	AccessLeaving = string(dagkv.AccessLeaving)
)

// Dataset is one that this device holds. While its Access is AccessLeaving, it refuses writes and uploads the earlier ones.
type Dataset struct {
	Name, Access string
}

// DatasetList has the datasets of this device, in the order in which they catch up.
type DatasetList struct{ datasets []dagkv.DatasetAccess }

// Size returns the number of datasets.
func (l *DatasetList) Size() int { return len(l.datasets) }

// Get returns the dataset at index.
func (l *DatasetList) Get(index int) (*Dataset, error) {
	if index < 0 || index >= len(l.datasets) {
		return nil, prefixErrorCode(fmt.Errorf("%w: index %d in a list of %d datasets", dagkv.ErrInvalid, index, len(l.datasets)))
	}
	return &Dataset{Name: l.datasets[index].Name, Access: string(l.datasets[index].Access)}, nil
}

// GetDataset returns a Node whose calls concern the dataset name. They fail with "unknown_dataset" once the device has left it.
// Its Close ends only its subscriptions, and the Close of the Node that Open returned ends those too.
func (n *Node) GetDataset(name string) (*Node, error) {
	node, err := n.node.Dataset(name)
	if err != nil {
		return nil, prefixErrorCode(err)
	}
	closing, startClose := context.WithCancel(n.opened.closing)
	return &Node{node: node, opened: n.opened, closing: closing, startClose: startClose}, nil
}

// ListDatasets returns the datasets that this device holds.
func (n *Node) ListDatasets() (*DatasetList, error) {
	for datasets := range n.node.WatchDatasets(context.Background()) {
		return &DatasetList{datasets}, nil
	}
	return nil, prefixErrorCode(dagkv.ErrClosed)
}

// DatasetListener receives the lists of one subscription, in order, on a background thread.
type DatasetListener interface {
	OnDatasets(datasets *DatasetList)
}

// WatchDatasets reports the present datasets, and then each change of the list or of an access, until Cancel or Close.
func (n *Node) WatchDatasets(listener DatasetListener) (*Subscription, error) {
	if listener == nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: listener is null", dagkv.ErrInvalid))
	}
	if n.closing.Err() != nil {
		return nil, prefixErrorCode(dagkv.ErrClosed)
	}
	ctx, cancel := context.WithCancel(n.closing)
	go func() {
		for datasets := range n.node.WatchDatasets(ctx) {
			if ctx.Err() == nil {
				listener.OnDatasets(&DatasetList{datasets})
			}
		}
	}()
	return &Subscription{cancel: cancel}, nil
}

// waitUntilReady waits for the dataset of n. On the opened Node of a device without the default dataset, it waits for the first one.
func (n *Node) waitUntilReady(ctx context.Context) error {
	err := n.node.WaitUntilReady(ctx)
	if n != n.opened || !errors.Is(err, dagkv.ErrUnknownDataset) {
		return err
	}
	for datasets := range n.node.WatchDatasets(ctx) {
		if len(datasets) == 0 {
			continue
		}
		node, err := n.node.Dataset(datasets[0].Name)
		if err == nil {
			err = node.WaitUntilReady(ctx)
		}
		if !errors.Is(err, dagkv.ErrUnknownDataset) {
			return err
		}
	}
	return cmp.Or(ctx.Err(), dagkv.ErrClosed)
}

// waitUntilCurrent needs the distinction, since GetDataset of the default dataset wraps the same dagkv.Node as the opened Node.
func (n *Node) waitUntilCurrent(ctx context.Context) error {
	if n != n.opened {
		return n.node.WaitUntilDatasetCurrent(ctx)
	}
	return n.node.WaitUntilCurrent(ctx)
}

// getStatus combines the datasets on the opened Node, so that an app that knows of none never takes unsent writes for sent.
func (n *Node) getStatus() dagkv.Status {
	if n != n.opened || n.closing.Err() != nil {
		return n.node.Status()
	}
	datasets := n.node.ListDatasets()
	if len(datasets) == 0 {
		return dagkv.Status{State: dagkv.StateJoining, SecondsLeft: -1, Health: dagkv.Health{
			Code: dagkv.HealthJoining, Severity: dagkv.SeverityWarning, Message: "this device holds no dataset", Action: "Grant it one with dagkv fleet grant.",
		}}
	}
	severities := []dagkv.Severity{dagkv.SeverityOK, dagkv.SeverityInfo, dagkv.SeverityWarning, dagkv.SeverityError}
	combined := datasets[0].Status
	for i := 1; i < len(datasets); i++ {
		status := &datasets[i].Status
		if slices.Index(severities, status.Health.Severity) > slices.Index(severities, combined.Health.Severity) {
			combined.Health, combined.Progress, combined.SecondsLeft = status.Health, status.Progress, status.SecondsLeft
		}
		if datasets[i].Name == dagkv.DefaultDataset {
			combined.State = status.State
		}
		combined.LagBlocks += status.LagBlocks
		combined.UnreplicatedBlocks += status.UnreplicatedBlocks
		combined.UnconfirmedBlocks += status.UnconfirmedBlocks
		combined.UnreplicatedAttachmentBytes += status.UnreplicatedAttachmentBytes
		combined.PinnedAttachmentBytes += status.PinnedAttachmentBytes
	}
	return combined
}
