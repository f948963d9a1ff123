package httpapi

func (s *Server) handleForceReady(x *exchange) error {
	if err := s.node.ForceReady(); err != nil {
		return err
	}
	return x.writeJSON(struct{}{})
}
