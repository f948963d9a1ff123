package httpapi

import "github.com/norvane/dagkv/internal/httpapi/protocol"

func (s *Server) handleFinishUpgrade(x *exchange) error {
	peerNames, err := s.node.FinishUpgrade()
	if err != nil {
		return err
	}
	return x.writeJSON(protocol.FinishUpgradeResponse{Peers: peerNames})
}
