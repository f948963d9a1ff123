package dagkv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/overlay"
)

// Revocation names a device that the fleet CA has revoked.
type Revocation struct {
	Name string    `json:"name"`
	Time time.Time `json:"time"`
}

// AddRevocation takes one or more PEM revocations that the fleet CA signed. It
// closes those devices' connections, passes the revocations on to the fleet and
// returns once they are on stable storage. If a peer is connected, it also waits up to 10 s
// until one has them. It works in every state, and repeating a revocation is no error. Any other data is ErrInvalid.
func (n *Node) AddRevocation(data []byte) error {
	_, err := n.SpreadRevocation(context.Background(), data)
	return err
}

// SpreadRevocation is AddRevocation, and reports whether a peer has confirmed that it has saved the revocations.
// If none has, only this node may know them. It passes them on when it next connects.
func (n *Node) SpreadRevocation(ctx context.Context, data []byte) (isConfirmed bool, err error) {
	if err := n.saveRevocation(data); err != nil {
		return false, err
	}
	return n.overlay.WaitForConfirmation(ctx, data), nil
}

func (n *Node) saveRevocation(data []byte) error {
	return n.root.gate.UseNode(func() error {
		err := n.overlay.AddRevocation(data)
		if errors.Is(err, overlay.ErrInvalidRevocation) {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrStorage, err)
		}
		return nil
	})
}

// ListRevocations returns the revocations that this node holds, newest first.
func (n *Node) ListRevocations() []Revocation {
	revocations := []Revocation{}
	for _, revocation := range n.overlay.ListRevocations() {
		revocations = append(revocations, Revocation{Name: revocation.Name, Time: revocation.Time.UTC()})
	}
	return revocations
}

// CertificateExpiryTime returns when this device's certificate expires unless a
// relay renews it first. It is zero for a relay, whose certificate does not expire.
func (n *Node) CertificateExpiryTime() time.Time { return n.credentials.ExpiryTime() }
