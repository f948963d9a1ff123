package httpapi

import (
	"github.com/go-json-experiment/json"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func (s *Server) handleGetSyncMode(x *exchange) error {
	return x.writeJSON(protocol.SyncModeBody{Mode: x.node.GetSyncMode()})
}

func (s *Server) handleSetSyncMode(x *exchange, body []byte) error {
	var request protocol.SyncModeBody
	if err := json.Unmarshal(body, &request, json.RejectUnknownMembers(true)); err != nil {
		return protocol.Errorf(dagkv.ErrInvalid, `the body must be like {"mode": "upload_only"}: %s`, err)
	}
	if err := x.node.SetSyncMode(request.Mode); err != nil {
		return err
	}
	return x.writeJSON(request)
}

func (s *Server) handleNetworkChanged(x *exchange) error {
	x.node.NotifyNetworkChanged()
	return x.writeJSON(struct{}{})
}
