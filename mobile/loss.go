package mobile

import (
	"errors"

	"github.com/norvane/dagkv"
)

// AcknowledgeLoss ends the health code "lost_writes", once the user has been told. On the Node that Open has returned it covers all datasets, as GetStatus does.
func (n *Node) AcknowledgeLoss() error {
	if n != n.opened {
		return prefixErrorCode(n.node.AcknowledgeLoss())
	}
	list, err := n.ListDatasets()
	if err != nil {
		return err
	}
	var failures []error
	for _, held := range list.datasets {
		node, err := n.node.Dataset(held.Name)
		if err == nil {
			err = node.AcknowledgeLoss()
		}
		if !errors.Is(err, dagkv.ErrUnknownDataset) {
			failures = append(failures, err)
		}
	}
	return prefixErrorCode(errors.Join(failures...))
}
