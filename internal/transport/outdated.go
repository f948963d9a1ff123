package transport

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/identity"
)

// outdatedIdentificationPeriod is the number of handshakes with an earlier protocol of which one is completed.
// Only a completed one names the client, and only a refused one tells the client to upgrade.
const outdatedIdentificationPeriod = 8

// OutdatedClientError is ErrProtocolMismatch for an authenticated client that has an earlier protocol.
type OutdatedClientError struct{ Peer *identity.Device }

func (e *OutdatedClientError) Error() string {
	return fmt.Sprintf("device %q: %s", e.Peer.Name, ErrProtocolMismatch)
}

func (e *OutdatedClientError) Unwrap() error { return ErrProtocolMismatch }

// makeIdentifyingConfig returns the settings that authenticate a client with one of the earlier protocols
// in offered, or nil if it is not its turn. identified gets the device, and the caller must refuse it.
func (e *Endpoint) makeIdentifyingConfig(config *tls.Config, offered []string, identified func(*identity.Device)) *tls.Config {
	index := slices.IndexFunc(offered, func(name string) bool { return strings.HasPrefix(name, protocolPrefix) && name < Protocol })
	if index < 0 || e.outdatedCount.Add(1)%outdatedIdentificationPeriod != 2 {
		return nil
	}
	config = config.Clone()
	config.NextProtos, config.SessionTicketsDisabled = offered[index:index+1], true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		peer, err := e.credentials.VerifyPeer(state.PeerCertificates, e.revocations, e.now())
		if err == nil {
			identified(peer)
		}
		return err
	}
	return config
}
