package httpapi

func (s *Server) handleForceReady(x *exchange) error {
	if err := x.node.ForceReady(); err != nil {
		return err
	}
	return x.writeJSON(struct{}{})
}
