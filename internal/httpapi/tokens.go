package httpapi

import (
	"github.com/go-json-experiment/json"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func (s *Server) handleCreateToken(x *exchange, body []byte) error {
	var request protocol.CreateTokenRequest
	// A misspelled "datasets" must not give a token for all of them.
	if err := json.Unmarshal(body, &request, json.RejectUnknownMembers(true)); err != nil {
		return protocol.Errorf(dagkv.ErrInvalid, `the body must be like {"name": "prometheus", "access": "metrics", "datasets": ["north"]}: %s`, err)
	}
	secret, err := s.node.CreateToken(dagkv.Token{Name: request.Name, Access: request.Access, Datasets: request.Datasets})
	if err != nil {
		return err
	}
	s.logger.Info("created an API token", "name", request.Name, "access", request.Access, "datasets", request.Datasets)
	return x.writeJSON(protocol.CreateTokenResponse{Token: secret})
}

func (s *Server) handleListTokens(x *exchange) error {
	tokens, err := s.node.ListTokens()
	if err != nil {
		return err
	}
	return x.writeJSON(protocol.TokensResponse{Tokens: tokens})
}

func (s *Server) handleRevokeToken(x *exchange) error {
	x.stopInterrupting() // A token that revokes itself still gets the result.
	if err := s.node.RevokeToken(x.parameter); err != nil {
		return err
	}
	s.logger.Info("revoked an API token", "name", x.parameter)
	return x.writeJSON(struct{}{})
}
