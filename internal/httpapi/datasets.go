package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// maxStatementBytes holds a grant for each device of a large fleet.
const maxStatementBytes = 16 << 20

// splitDatasetPath turns /v1/datasets/NAME/X into NAME and /v1/X. It returns any other path as it is.
func splitDatasetPath(path string) (dataset, rest string) {
	if inner, isPrefixed := strings.CutPrefix(path, protocol.DatasetsPath+"/"); isPrefixed {
		if dataset, rest, hasRest := strings.Cut(inner, "/"); hasRest && dataset != "" {
			return dataset, apiPrefix + rest
		}
	}
	return "", path
}

// selectDataset sets x.dataset from the path or the query, and x.node unless the error says why not. The caller reports that only to an authorized client.
func (s *Server) selectDataset(x *exchange, matched *route, pathDataset string) (err error) {
	queryDataset := x.query.Get(protocol.DatasetParameter)
	x.dataset, x.node = cmp.Or(pathDataset, queryDataset), s.node
	switch {
	case x.query.Has(protocol.DatasetParameter) && queryDataset != x.dataset || x.query.Has(protocol.DatasetParameter) && queryDataset == "":
		// An unset variable must not select the default dataset.
		return protocol.Errorf(dagkv.ErrInvalid, "dataset=%.80q is empty, or differs from the dataset in the path", queryDataset)
	case x.dataset == dagkv.AllDatasets && matched.traits&acrossDatasets == 0:
		return protocol.Errorf(dagkv.ErrInvalid, "%s takes one dataset; only the change feed and the fleet view take all", matched.pattern)
	case x.dataset == dagkv.AllDatasets, x.dataset == "" && matched.traits&ofDataset == 0:
		return nil
	}
	x.dataset = cmp.Or(x.dataset, dagkv.DefaultDataset)
	if x.node, err = s.node.Dataset(x.dataset); errors.Is(err, dagkv.ErrUnknownDataset) && x.dataset == dagkv.DefaultDataset {
		return protocol.Errorf(err, `%s; name a dataset with --dataset or /v1/datasets/NAME/, as "dagkv datasets" lists them`, err)
	}
	return err
}

// listDatasets returns the names of the node's datasets that token covers, without the cost of their statuses.
func (s *Server) listDatasets(token dagkv.Token) (names []string) {
	for datasets := range s.node.WatchDatasets(context.Background()) {
		for _, held := range datasets {
			if token.Covers(held.Name) {
				names = append(names, held.Name)
			}
		}
		break
	}
	return names
}

func (s *Server) listDatasetStatuses(token dagkv.Token) []dagkv.DatasetStatus {
	return slices.DeleteFunc(s.node.ListDatasets(), func(held dagkv.DatasetStatus) bool { return !token.Covers(held.Name) })
}

func (s *Server) handleListDatasets(x *exchange) error {
	return x.writeJSON(protocol.DatasetsResponse{Name: s.nodeName, Role: s.nodeRole, Datasets: s.listDatasetStatuses(x.authorization.Token)})
}

// datasetSummary is what the status page polls. It omits the peers and the counters, which take megabytes for hundreds of datasets.
type datasetSummary struct {
	Name                  string       `json:"name"`
	Access                dagkv.Access `json:"access"`
	Health                dagkv.Health `json:"health"`
	LagBlocks             uint64       `json:"lag_blocks"`
	UnreplicatedBlocks    uint64       `json:"unreplicated_blocks"`
	PinnedAttachmentBytes int64        `json:"pinned_attachment_bytes"`
}

func (s *Server) handleDatasetSummary(x *exchange) error {
	response := struct {
		Name     string           `json:"name"`
		Role     string           `json:"role"`
		Datasets []datasetSummary `json:"datasets"`
	}{Name: s.nodeName, Role: s.nodeRole}
	datasets := s.listDatasetStatuses(x.authorization.Token)
	for i := range datasets {
		held := &datasets[i]
		response.Datasets = append(response.Datasets, datasetSummary{held.Name, held.Access, held.Status.Health, held.Status.LagBlocks, held.Status.UnreplicatedBlocks, held.Status.PinnedAttachmentBytes})
	}
	return x.writeJSON(response)
}

func (s *Server) handleCreateDataset(x *exchange) error {
	create := s.node.CreateDataset
	if isNew, err := x.parseBoolean("new"); err != nil {
		return err
	} else if isNew {
		create = s.node.CreateNewDataset
	}
	genesis, err := create(x.parameter)
	if err != nil {
		return err
	}
	return x.writeJSON(protocol.CreateDatasetResponse{Genesis: genesis})
}

func (s *Server) handleExportStatements(x *exchange) error {
	x.writeBody(http.StatusOK, "application/x-pem-file", s.node.ExportStatements())
	return nil
}

func (s *Server) handleAddStatements(x *exchange, body []byte) error {
	if err := s.node.AddStatement(body); err != nil {
		return err
	}
	return x.writeJSON(struct{}{})
}

func (s *Server) handleForward(x *exchange) error {
	follows, err := x.parseBoolean("follow")
	options := dagkv.ForwardOptions{Prefix: x.query.Get("prefix"), Key: x.query.Get("key"), To: x.query.Get("to"), Follow: follows}
	switch {
	case err != nil:
		return err
	case options.To == "" || !x.query.Has("prefix") && options.Key == "":
		// A forgotten prefix would give every key to the devices of the destination, for good.
		return protocol.Errorf(dagkv.ErrInvalid, `/v1/forward needs the query parameters "to" and "prefix", or "to" and "key"; an empty prefix selects all keys`)
	case !x.authorization.Covers(options.To):
		return newUncoveredError(x.authorization.Token, options.To)
	}
	if err := cmp.Or(s.requireEmptyBody(x), x.admitWait()); err != nil {
		return err
	}
	ctx, cancel := s.newWaitContext(x.request.Context())
	defer cancel()
	x.Header().Set("Content-Type", contentTypeJSONLines)
	x.Header().Set("X-Accel-Buffering", "no")
	for progress, err := range x.node.Forward(ctx, options) {
		if err != nil {
			return err
		}
		line, _ := protocol.Marshal(progress) // Numbers always encode.
		if _, err := x.Write(line); err != nil || x.flush() != nil {
			return newDisconnectError(cmp.Or(err, http.ErrAbortHandler))
		}
	}
	return nil
}
