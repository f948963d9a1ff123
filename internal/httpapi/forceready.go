package httpapi

import "github.com/norvane/dagkv"

func (s *Server) handleForceReady(x *exchange) error {
	names := []string{x.dataset}
	if x.dataset == dagkv.AllDatasets {
		names = s.listDatasets(x.authorization.Token)
	}
	if err := s.node.ForceDatasetsReady(names...); err != nil {
		return err
	}
	return x.writeJSON(struct{}{})
}
