package dagkv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/norvane/dagkv/internal/dataset"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/statement"
)

// DefaultDataset is the dataset of the Node that Open returns. Every device holds it until it has a descriptor.
const DefaultDataset = statement.DefaultDataset

// DatasetStatus describes a dataset that the node holds.
type DatasetStatus struct {
	Name   string `json:"name"`
	Access Access `json:"access"`
	Status Status `json:"status"`
}

func describeAccess(held dataset.Held) Access {
	switch {
	case held.IsLeaving:
		return AccessLeaving
	case held.Access == statement.AccessWrite:
		return AccessWrite
	}
	return AccessRead
}

// DatasetName returns the name of the dataset that n reads and writes.
func (n *Node) DatasetName() string { return n.name }

// Dataset returns the Node of the dataset name, or ErrUnknownDataset if this device does not hold it. The Node that Open
// has returned closes it. After the device has left the dataset, its calls fail with ErrUnknownDataset too.
func (n *Node) Dataset(name string) (*Node, error) {
	held, isHeld := n.datasets.Get(name)
	switch {
	case n.root.gate.Closing.Err() != nil:
		return nil, ErrClosed
	case !isHeld:
		return nil, fmt.Errorf("%w: this node does not hold %.80q", ErrUnknownDataset, name)
	}
	return getNode(held)
}

func getNode(held dataset.Held) (*Node, error) {
	if opened, isOpen := held.Replica.(heldNode); isOpen {
		return opened.Node, nil
	}
	return nil, fmt.Errorf("%w: open the dataset %q: %w", ErrStorage, held.Name, held.Error)
}

// listCoveredNodes returns the datasets of a backup or a verification: all of them for the Node that Open has returned, and otherwise n.
func (n *Node) listCoveredNodes() (nodes []*Node, err error) {
	list, _ := n.datasets.List()
	if n != n.root || len(list) == 0 || n.gate.Closing.Err() != nil {
		return []*Node{n}, nil
	}
	for _, held := range list {
		node, err := getNode(held)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// nameDataset adds the dataset of covered to its error, unless that is n.
func (n *Node) nameDataset(covered *Node, err error) error {
	if covered == n || err == nil {
		return err
	}
	return fmt.Errorf("dataset %q: %w", covered.name, err)
}

// ListDatasets returns the datasets that this device holds, in the order in which they catch up.
func (n *Node) ListDatasets() []DatasetStatus {
	list, _ := n.datasets.List()
	statuses := make([]DatasetStatus, len(list))
	for index, held := range list {
		statuses[index] = DatasetStatus{Name: held.Name, Access: describeAccess(held)}
		if node, err := getNode(held); err == nil {
			statuses[index].Status = node.Status()
		} else {
			statuses[index].Status = n.describeFailedOpen(err)
		}
	}
	// The manager lists a dataset until its store has closed.
	return slices.DeleteFunc(statuses, func(listed DatasetStatus) bool { return listed.Status.Health.Code == HealthLeft })
}

// WatchDatasets yields the datasets of ListDatasets at once, and again after each change, until ctx ends or the node closes.
func (n *Node) WatchDatasets(ctx context.Context) iter.Seq[[]DatasetAccess] {
	return func(yield func([]DatasetAccess) bool) {
		for previous := []DatasetAccess(nil); ; {
			list, changed := n.datasets.List()
			current := make([]DatasetAccess, len(list))
			for index, held := range list {
				current[index] = DatasetAccess{Name: held.Name, Access: describeAccess(held)}
			}
			if n.root.gate.Closing.Err() != nil || (previous == nil || !slices.Equal(current, previous)) && !yield(slices.Clone(current)) {
				return
			}
			if previous = current; instance.WaitForEvent(ctx, n.root.gate.Closing, changed) != nil {
				return
			}
		}
	}
}

// CreateDataset writes the first block of the dataset name on this relay, and returns its CID for the descriptor. The relay
// holds the dataset once it has a descriptor that names it. For an existing dataset the call only returns that CID, also if
// only other devices store it. It fails with ErrNotReady on an empty relay that has reached no peer, and
// for an unknown name after a change of CA if no relay has reported the earlier datasets.
func (n *Node) CreateDataset(name string) (genesis BlockID, err error) {
	return n.createDataset(name, false)
}

// CreateNewDataset is CreateDataset for a name that the caller knows no earlier CA of the fleet to have used.
func (n *Node) CreateNewDataset(name string) (genesis BlockID, err error) {
	return n.createDataset(name, true)
}

func (n *Node) createDataset(name string, isNew bool) (genesis BlockID, err error) {
	if err := statement.ValidateDatasetName(name); err != nil {
		return "", fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if !n.isRelay() {
		return "", fmt.Errorf("create the dataset %q: %w", name, ErrNotRelay)
	}
	if err := n.waitForFleetContact(); err != nil {
		return "", err
	}
	if descriptor := n.statements.Set.GetDescriptor(name); descriptor != nil {
		return BlockID(descriptor.Genesis), nil
	}
	err = n.datasets.UseDirectory(name, func(replica dataset.Replica) (err error) {
		if n.root.gate.Closing.Err() != nil {
			return ErrClosed
		}
		opened, isOpen := replica.(heldNode)
		if !isOpen {
			genesis, err = n.findOrCreateGenesis(name, isNew)
		} else if genesis = opened.Status().Dataset; genesis == "" {
			err = fmt.Errorf("%w: it has no block of the dataset %q yet", ErrNotReady, name)
		}
		return err
	})
	if errors.Is(err, context.Canceled) {
		return "", ErrClosed
	}
	return genesis, err
}

// ExportStatements returns the statements that the node knows, in the form that AddStatement takes. It is empty if there are none.
func (n *Node) ExportStatements() []byte { return statement.EncodePEM(n.statements.Set.List()...) }

// AddStatement takes one or more PEM descriptors and grants that the fleet CA signed, and passes them on to the fleet. It returns once they
// are on stable storage, and this node's datasets follow them. A statement that has been replaced has no effect. Any other data is ErrInvalid.
func (n *Node) AddStatement(data []byte) error {
	err := n.root.gate.UseNode(func() error { return n.overlay.AddStatements(data) })
	switch {
	case errors.Is(err, statement.ErrInvalid):
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	case errors.Is(err, ErrClosed):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w", ErrStorage, err)
	}
	n.datasets.Apply()
	return nil
}
