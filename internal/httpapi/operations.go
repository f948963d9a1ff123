package httpapi

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// maxControlBodyBytes bounds the bodies that carry no data: faults and revocations.
const maxControlBodyBytes = 4 << 20

func (s *Server) handleStatus(x *exchange) error {
	status := x.node.Status()
	// The dataset is listed until its store has closed.
	if status.Health.Code == dagkv.HealthLeft {
		return protocol.Errorf(dagkv.ErrUnknownDataset, "%s", status.Health.Message)
	}
	return x.writeJSON(status)
}

func (s *Server) handleWaitUntilCurrent(x *exchange) error {
	timeout, err := x.parseTimeout(math.MaxInt64)
	if err != nil {
		return err
	}
	if err := x.admitWait(); err != nil {
		return err
	}
	wait := x.node.WaitUntilDatasetCurrent
	if x.dataset == dagkv.AllDatasets {
		wait = x.node.WaitUntilCurrent // The answer approves a wipe, so it also covers the datasets that the token does not.
	}
	err = s.waitWithTimeout(x, timeout, wait)
	if failure, isNotCurrent := errors.AsType[*api.NotCurrentError](err); isNotCurrent {
		reason := failure.Describe()
		if failure.Dataset != "" && !x.authorization.Covers(failure.Dataset) {
			reason = "the cause is in a dataset that this token does not cover"
		}
		if errors.Is(err, context.DeadlineExceeded) {
			return protocol.Errorf(err, "the node was not current within %s: %s", timeout, reason)
		} else if !errors.Is(err, context.Canceled) {
			return protocol.Errorf(err, "the node cannot be wiped: %s", reason)
		}
		return failure.Cause
	} else if err != nil {
		return err
	}
	if x.dataset == dagkv.AllDatasets {
		if len(s.listDatasets(dagkv.Token{})) == 0 {
			return x.writeJSON(s.node.Status())
		}
		if x.node, err = s.getPrimaryDataset(x.authorization.Token); err != nil {
			return err
		}
	}
	return s.handleStatus(x)
}

// getPrimaryDataset returns the default dataset, or else the first one, of those that the node holds and token covers.
func (s *Server) getPrimaryDataset(token dagkv.Token) (*dagkv.Node, error) {
	names := s.listDatasets(token)
	if len(names) == 0 {
		return nil, protocol.Errorf(dagkv.ErrUnknownDataset, "this node holds no dataset that the token covers")
	} else if slices.Contains(names, dagkv.DefaultDataset) {
		return s.node.Dataset(dagkv.DefaultDataset)
	}
	return s.node.Dataset(names[0])
}

func handleLiveness(x *exchange) error {
	x.writeBody(http.StatusOK, "text/plain; charset=utf-8", []byte("ok\n"))
	return nil
}

// handleReadiness describes the default dataset, or else the first one. A further one that is joining must not take a relay out of service.
func (s *Server) handleReadiness(x *exchange) error {
	node, err := s.getPrimaryDataset(dagkv.Token{})
	state := dagkv.State("without a dataset")
	if err == nil {
		state = node.Status().State
	}
	if state != dagkv.StateReady {
		// This path needs no token, so it omits the peer addresses that describeError would add.
		x.finishWithError(protocol.Errorf(dagkv.ErrNotReady, "the node is %s", state))
		return nil
	}
	return handleLiveness(x)
}

func (s *Server) withControlBody(handler func(x *exchange, body []byte) error) handlerFunc {
	return s.withBody(maxControlBodyBytes, handler)
}

// requireEmptyBody refuses parameters in the body, since ignoring a filter there would turn the request into a wider one.
func (s *Server) requireEmptyBody(x *exchange) error {
	return s.withControlBody(func(_ *exchange, body []byte) error {
		if text := strings.TrimSpace(string(body)); text != "" && text != "{}" {
			return protocol.Errorf(dagkv.ErrInvalid, "POST %s takes no body, only query parameters", x.request.URL.Path)
		}
		return nil
	})(x)
}

// withBody passes the whole body to handler, within the request budget.
func (s *Server) withBody(maxBytes int64, handler func(x *exchange, body []byte) error) handlerFunc {
	return func(x *exchange) error {
		reader, err := x.openBody(min(maxBytes, s.limits.bodyBudgetBytes), bodyIdleTimeout)
		if err != nil {
			return err
		}
		lease, err := s.reserveBody(x, x.estimateBodyBytes(min(maxBytes, s.limits.bodyBudgetBytes)))
		if err != nil {
			return err
		}
		defer lease.Release()
		body, err := readValue(reader, x.request.ContentLength)
		if err = cmp.Or(err, x.requireConnected()); err != nil {
			return err
		}
		return handler(x, body)
	}
}

func (s *Server) handleAddRevocation(x *exchange, body []byte) error {
	isConfirmed, err := x.node.SpreadRevocation(x.request.Context(), body)
	if err != nil {
		return err
	}
	return x.writeJSON(protocol.AddRevocationResponse{Confirmed: isConfirmed})
}

func (s *Server) handleListRevocations(x *exchange) error {
	return x.writeJSON(protocol.RevocationsResponse{Revocations: x.node.ListRevocations()})
}

func (s *Server) handleFaults(x *exchange, body []byte) error {
	request := protocol.FaultsRequest{}
	if err := json.Unmarshal(body, &request, json.RejectUnknownMembers(true)); err != nil {
		return protocol.Errorf(dagkv.ErrInvalid, "decode faults: %s", err)
	}
	if request.Mode == "" {
		request.Mode = protocol.FaultModeError
	}
	if request.Mode != protocol.FaultModeError && request.Mode != protocol.FaultModeStall && request.Mode != protocol.FaultModeLost {
		return protocol.Errorf(dagkv.ErrInvalid, `mode %.40q is not "error", "stall" or "lost"`, request.Mode)
	}
	faults := dagkv.Faults{Withhold: request.Withhold, Stall: request.Mode == protocol.FaultModeStall, ServeState: request.Mode == protocol.FaultModeLost}
	faults.StallFsync = request.StallFsync
	if err := x.node.SetFaults(faults); err != nil {
		return err
	}
	return x.writeJSON(request)
}

func handleProfile(x *exchange) error {
	switch x.parameter {
	case "profile":
		pprof.Profile(x, x.request)
	case "trace":
		pprof.Trace(x, x.request)
	default:
		pprof.Index(x, x.request)
	}
	return nil
}
